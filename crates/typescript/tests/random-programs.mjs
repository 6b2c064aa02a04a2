// `node random-programs.mjs FIRST COUNT` prints the programs of these seeds as JSON, each with what it returns in Node.js.
//
// A program is the body of a function. It uses only what the language defines exactly, so every engine must agree on it.

const OPENING = `"use strict";
const trace = [], closures = [], digits = "7".repeat(600), wide = "é€".repeat(300);
const digest = (text) => text.length < 80 ? JSON.stringify(text) : JSON.stringify([text.length, text.slice(0, 20), text.slice(-20)]);
const show = (it) => typeof it + ":" + digest(Object.is(it, -0) ? "-0" : String(it));
const attempt = (work) => { try { return work(); } catch (error) { return error.name; } };
const note = (work) => void trace.push(show(attempt(work)));
let tosses = 0;
const toss = () => (Math.imul(++tosses, 0x9e3779b1) >>> 29) < 3;
async function* main() {`;

const CLOSING = `}
return (async () => {
  try { for await (const it of main()) note(() => it); } catch (thrown) { note(() => thrown.name ?? thrown); }
  closures.forEach(note);
  return trace.join(" ");
})();`;

const NUMBERS = "0 -0 1 -1 2 5 -5 7 31 32 33 0.5 -0.5 -2.5 0.1 1000.25 -1000.25 2147483647 -2147483648 2147483648 4294967296 5e9 -5e9 9007199254740991 -9007199254740992 1e21 -1e300 5e-324 NaN Infinity -Infinity".split(" ");
const BIGINTS = "0n 1n -1n 5n -5n 63n -1000n 2147483647n -2147483648n 2147483648n 4294967295n -4294967296n -5000000000n 9007199254740993n -9007199254740993n 9223372036854775807n -9223372036854775808n 18446744073709551616n -123456789012345678901234567890n".split(" ");
const STRINGS = ['""', '"7"', '"-5"', '" 1e3 "', '"0x1f"', '"ada"', "digits", "wide", "digits + 7", "7 + digits", '"7".repeat(601)', '"-" + digits', "digits + digits", 'wide + "é€"', '"é€".repeat(301)', "digits.slice(1)"];
const OTHERS = ["null", "undefined", "true", "false", "[]", "[7]", "Object(digits + 7)", "{ valueOf: () => -5n }", "{ toString: () => 7 + digits }"];
const COMPARISONS = "< <= > >= == != === !==".split(" ");

/** Each `#` and the letter after it stand for an expression: a number, a `bigint`, a string, or any of all kinds. */
const FORMS = {
  n: [
    ..."+ - * / % & | ^ << >> >>>".split(" ").map((operator) => `#n ${operator} #n`),
    ..."abs ceil floor round trunc sign fround clz32".split(" ").map((name) => `Math.${name}(#n)`),
    "-#n", "~#n", "Number(#a)", "Number(#b)", "Math.min(#n, #n)", "Math.max(#n, #n)", "Math.imul(#n, #n)", "parseFloat(#s)",
    "#s.length", "#s.indexOf(#s)", "#s.lastIndexOf(#s)", "#s.charCodeAt(#n)", "((it) => ++it)(#n)", "((it) => (it--, it))(#n)",
  ],
  b: [
    ..."+ - * / % & | ^".split(" ").map((operator) => `#b ${operator} #b`),
    "-#b", "~#b", "#b << (#b % 70n)", "#b >> (#b % 70n)", "#b ** (#b & 3n)", "BigInt(Math.trunc(#n))", "BigInt.asIntN(#n & 127, #b)",
    "BigInt.asUintN(#n & 127, #b)", "BigInt.asUintN(64, #b)", "((it) => ++it)(#b)", "((it) => (it--, it))(#b)",
  ],
  s: [
    "#s + #a", "#a + #s", "`${#a}:${#s}`", "[#a, #s].join('')", "#s.concat(#a)", "#s.slice(#n, #n)", "#s.substring(#n)", "#s.toUpperCase()",
    "#s.trim()", "#s.padStart(9, #s)", "#s.replace(#s, #s)", "#s.replace(/7$/, #s)", "#n.toFixed(#n & 7)", "#n.toPrecision(1 + (#n & 15))",
    "#n.toExponential(#n & 7)", "#b.toString(2 + (#n & 31))", "JSON.stringify({ [#s]: #a })", "JSON.parse(JSON.stringify(#s))", "typeof #a",
    "((it) => { let sum = it; sum += #s; sum += #a; return sum + it; })(#s)",
  ],
  a: [
    ...COMPARISONS.flatMap((operator) => ["#a _ #a", "#b _ #n", "#n _ #b", "#s _ #s", "#s _ #b"].map((form) => form.replace("_", operator))),
    "#a + #a", "#a - #a", "#a * #a", "#a ?? #a", "#a || #a", "#a ? #a : #a", "!#a", "Object.is(#a, #a)", "new Set([#s, #s, #s, #a]).size",
    "new Set([#n, #n, #b, #b]).size", "new Map([[#s, 1], [#a, 2]]).get(#s)", "({ [#s]: 1, [#a]: 2 })[#s]", "[#s, #a].includes(#s)", "[#a, #a].indexOf(#a)",
    "#s[#n]", "#s.endsWith(#s)", "[#n, #b, #n, #b].filter((it) => it == it).sort((one, other) => (one > other) - (one < other))", "[#a, #s, #s].sort()",
    "((it) => { switch (it) { case #s: return 1; case #a: return 2; } })(#s)",
  ],
};
const LEAVES = { n: NUMBERS, b: BIGINTS, s: STRINGS, a: OTHERS };

/** @typedef {keyof typeof FORMS} Kind */
/** @typedef {{ variables: string[], assignable: string[], loops: string[] }} Scope */

class Program {
  #state;
  #names = 0;

  /** @param {number} seed */
  constructor(seed) {
    this.#state = BigInt(seed);
  }

  text() {
    const scope = { variables: [], assignable: [], loops: [] };
    const notes = Array.from({ length: 30 }, () => `note(() => ${this.#expression("a", 1 + this.#below(3), scope)});`);
    return [OPENING, ...notes, this.#loop(3, scope), CLOSING].join("\n");
  }

  /** @param {number} count */
  #below(count) {
    this.#state = BigInt.asUintN(64, this.#state * 6364136223846793005n + 1442695040888963407n);
    return Number(this.#state >> 33n) % count;
  }

  /**
   * @template T
   * @param {readonly T[]} choices
   */
  #pick(choices) {
    return choices[this.#below(choices.length)];
  }

  /** @type {(kind: Kind, depth: number, scope: Scope) => string} */
  #expression = (kind, depth, scope) => {
    if (kind === "a" && scope.variables.length > 0 && this.#below(2) === 0) return this.#pick(scope.variables);
    if (kind === "a") kind = this.#pick(/** @type {const} */ (["n", "b", "s", "a", "a"]));
    if (depth === 0) return `(${this.#pick(LEAVES[kind])})`;
    return `(${this.#pick(FORMS[kind]).replace(/#(.)/g, (_, part) => this.#expression(part, this.#below(depth), scope))})`;
  };

  /** @type {(depth: number, outer: Scope) => string} */
  #block = (depth, outer) => {
    const name = `v${this.#names++}`;
    const scope = { ...outer, variables: [...outer.variables, name], assignable: [...outer.assignable, name] };
    const statements = Array.from({ length: 1 + this.#below(4) }, () => (depth > 0 && this.#below(2) ? this.#compound(depth - 1, scope) : this.#simple(scope)));
    return `{\nlet ${name} = ++tosses;\n${statements.join("\n")}\n}`;
  };

  /** @param {Scope} scope */
  #simple(scope) {
    const [variable, target, label] = [scope.variables, scope.assignable, scope.loops].map((names) => this.#pick(names));
    const capture = this.#pick([`() => ${variable}`, `() => [${scope.variables}]`, `() => ${target}++`, `new (class { get = () => ${variable}; })().get`]);
    const exit = this.#pick(["continue", "continue", `continue ${label}`, "break", `break ${label}`, "throw tosses", "throw tosses", "await Promise.reject(tosses)"]);
    const step = this.#pick([`${target} += 3;`, `yield ${variable};`, "await null;", "note(closures[tosses % closures.length]);", `note(() => ${this.#expression("a", 2, scope)});`]);
    return `closures.push(${capture}); ${step} ${this.#below(2) ? `if (toss()) ${exit};` : ""}`;
  }

  /** @type {(depth: number, scope: Scope) => string} */
  #compound = (depth, scope) => {
    const name = `v${this.#names++}`, block = () => this.#block(depth, scope);
    return this.#pick([
      () => this.#loop(depth, scope),
      () => this.#loop(depth, scope),
      () => `if (toss()) ${block()} else ${block()}`,
      () => `try ${block()} catch (${name}) ${this.#block(depth, { ...scope, variables: [...scope.variables, name] })}`,
      () => `try ${block()} catch {}`,
      () => `try ${block()} finally ${block()}`,
      () => `switch (tosses % 3) { case 0: let ${name} = tosses; case 1: closures.push(() => ${name}); default: ${block()} }`,
      () => `{ function ${name}() { return ${name}.mark; } ${name}.mark = tosses; closures.push(${name}); ${block()} }`,
      () => `{ class ${name} { static mark = tosses; static get() { return ${name}.mark; } } closures.push(${name}.get); ${block()} }`,
    ])();
  };

  /** @type {(depth: number, scope: Scope) => string} */
  #loop = (depth, scope) => {
    const name = `v${this.#names++}`, label = `loop${this.#names}`;
    const block = this.#block(depth, { ...scope, variables: [...scope.variables, name], loops: [...scope.loops, label] });
    const body = scope.loops.length === 0 ? `try ${block} catch {}` : block;
    return this.#pick([
      `${label}: for (let ${name} = 0; ${name} < 3; ${name}++) ${body}`,
      `${label}: for (let ${name} = 0; ${name}++ < 3; ) ${body}`,
      `${label}: for (let ${name} = 0; closures.push(() => ${name}), ${name} < 3; closures.push(() => ${name}), ${name}++) ${body}`,
      `${label}: for (const ${name} of [1, 2, 3]) ${body}`,
      `${label}: for (const [, ${name}] of [4, 5, 6].entries()) ${body}`,
      `${label}: for (const ${name} of (function* () { try { yield 1; yield 2; } finally { note(() => tosses); } })()) ${body}`,
      `${label}: for await (const ${name} of [1, Promise.resolve(2)]) ${body}`,
      `${label}: for (const ${name} in { b: 0, a: 0, 1: 0 }) ${body}`,
      `let ${name} = 0; ${label}: while (${name}++ < 3) ${body}`,
      `let ${name} = 0; ${label}: do ${body} while (++${name} < 3);`,
    ]);
  };
}

const [first, count] = process.argv.slice(2).map(Number);
const cases = [];
for (let seed = first; seed < first + count; seed++) {
  const body = new Program(seed).text();
  cases.push([body, await new Function(body)()]);
}
console.log(JSON.stringify(cases));
