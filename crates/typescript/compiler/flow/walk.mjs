// Walks a handler in the order in which it would run: through every branch, round each loop until nothing new is
// learned, and into each function of the app's that it calls.

import ts from "typescript";
import { evaluate } from "./expressions.mjs";
import { callLanguage, callOpaque, callSdk, callTable, rowOf } from "./library.mjs";
import { Moment } from "./moment.mjs";
import { bind, run } from "./statements.mjs";
import { Summaries } from "./summaries.mjs";
import { ADDED, ANY, computedFrom, get, input, listOf, named, opaque, reach, Thing, unite } from "./things.mjs";

const RECURSION_MAX = 2;
const CONVERSIONS = ["valueOf", "toString", "toJSON"].map(named);

const isStatic = (member) => (ts.getCombinedModifierFlags(member) & ts.ModifierFlags.Static) !== 0;

export class Walk {
  /** The variables, by their declarations, and the running function's `self`, `result` and `exits`. */
  scope = { variables: new Map(), frame: { exits: new Map() } };
  /** The latest value of each name, and all that may have been thrown. */
  values = new Map();
  thrown = [];
  /** For each `try` that is open, the moments from which its `catch` may be reached. */
  tries = [];
  /** An object that was made in a round of a loop stands for many, once that round is over. */
  round = { isOpen: true };
  /** The memory that all packages share. */
  packages = opaque([]);
  #globals = this.scope;
  #class;
  #guessed;
  #isMaking = false;
  #open = [];
  #loops = [];
  #sideWork = [];
  #summaries = new Summaries();

  /** A coarse walk takes the app's plain functions for a package's, and sums up costly calls. That costs far less and may refuse more. */
  constructor(source, { node, fields, description }, copies, isCoarse) {
    this.isCoarse = isCoarse;
    this.source = source;
    this.copies = copies;
    this.fields = fields;
    const tables = new Map(description.tables.map(({ name }) => [name, new Thing({ table: name, pull: () => rowOf(copies, name) })]));
    const methods = this.methodsOf(node, false);
    const inherited = (step) => {
      const own = [...fields].filter((name) => name === (step.name ?? name)).flatMap((name) => copies.read(name));
      return [...own, ...[...tables].flatMap(([name, table]) => (name === (step.name ?? name) ? table : [])), ...methods(step)];
    };
    this.actor = new Thing({ isActor: true, inherited });
    this.#class = node;
  }

  /** Walks a method, or the actor's class as it is constructed. */
  handle(node, isMaking) {
    const { copies } = this, asked = { node, self: [this.actor], given: [input("argument")] };
    this.#isMaking = isMaking;
    this.source.setUp.forEach((statement) => run(this, statement));
    if (ts.isClassLike(node)) this.callAll(this.codeOf(node), asked);
    else this.#enter({ node, scope: this.scope }, asked, true);
    // What ran beside the handler has seen only what came before it, and may go on at any later time.
    const end = copies.now, sideWork = [...this.#sideWork];
    sideWork.forEach(({ moment, readsBefore }) => copies.readBeside(readsBefore, moment));
    for (const { work, moment } of sideWork) {
      [copies.now, copies.isRepeat] = [Moment.join(moment, end), true];
      copies.stores = [];
      work();
    }
  }

  site(node, text) {
    return { node, text, values: this.values };
  }

  wait() {
    this.copies.wait();
    this.#loops.forEach((facts) => facts.add("a wait"));
    this.mayThrow();
  }

  mayThrow() {
    const open = this.tries.at(-1);
    if (open) open.moment = Moment.join(open.moment, this.copies.now);
  }

  throw(value) {
    this.thrown = unite(this.thrown, value);
    return [];
  }

  /** Notes that a value has got to a node, which a loop around it may not have seen yet. */
  learn(node, value) {
    if (this.#loops.length === 0) return;
    for (const fact of this.copies.factsOf(value)) this.#loops.forEach((facts) => facts.add(`${node.pos} ${fact}`));
  }

  /** Does some work any number of times, or none. */
  repeat(work, isNeeded = true) {
    const { copies, round } = this, facts = new Set(), storesBefore = copies.stores.length;
    this.#loops.push(facts);
    let ever = copies.now?.copy();
    for (let known = -1; isNeeded && copies.now && facts.size > known; ever = Moment.join(ever, copies.now)) {
      known = facts.size;
      copies.forgetItems(storesBefore);
      this.round = { isOpen: true, isOfLoop: true };
      work();
      [this.round.isOpen, this.round] = [false, round];
    }
    copies.now = ever;
    this.#loops.pop();
  }

  /** Work that nobody waits for here: this goes on as soon as that waits. */
  beside(work) {
    const { copies, scope } = this, moment = copies.now?.copy(), readsBefore = copies.history.length, { isRepeat } = copies;
    if (!moment) return [];
    const result = work();
    copies.readBeside(readsBefore, moment);
    copies.now?.assigned.forEach((value, variable) => value !== moment.assigned.get(variable) && (variable.fromBeside = unite(variable.fromBeside ?? [], value)));
    [copies.now, copies.isRepeat] = [Moment.join(moment, copies.now), isRepeat];
    moment.ages.forEach((age, read) => copies.now.ages.set(read, age));
    copies.now.waits = moment.waits;
    this.#sideWork.push({ work: () => this.inScope(scope, work), moment, readsBefore: copies.history.length });
    return result;
  }

  inScope(scope, work) {
    const outer = this.scope;
    this.scope = scope;
    const result = work();
    this.scope = outer;
    return result;
  }

  inBlock(work) {
    return this.inScope({ variables: new Map(), outer: this.scope, frame: this.scope.frame }, work);
  }

  declare(declaration, value) {
    const isVar = !ts.isParameter(ts.walkUpBindingElementsAndPatterns(declaration)) && !(ts.getCombinedNodeFlags(declaration) & ts.NodeFlags.BlockScoped);
    if (isVar && !ts.findAncestor(declaration, (it) => ts.isParameter(it) || it.parent?.variableDeclaration === it)) return this.assign(declaration, value, declaration);
    const early = this.scope.variables.get(declaration);
    if (early) early.first = unite(early.first, value);
    else this.scope.variables.set(declaration, { first: value });
  }

  assign(declaration, value, node) {
    const variable = this.variableOf(declaration);
    this.learn(node, value);
    if (this.isCoarse && this.source.isShared(declaration)) this.put([this.packages], ANY, value, node);
    this.copies.now?.assigned.set(variable, value);
  }

  /** A global is given its first value when it is first used. */
  variableOf(declaration) {
    for (let scope = this.scope; scope; scope = scope.outer) {
      if (scope.variables.has(declaration)) return scope.variables.get(declaration);
    }
    const variable = { first: [] }, isLocal = ts.findAncestor(declaration.parent, ts.isFunctionLike);
    this.#globals.variables.set(declaration, variable);
    if (ts.isClassDeclaration(declaration) || ts.isFunctionDeclaration(declaration)) {
      variable.first = this.inScope(isLocal ? this.scope : this.#globals, () => this.codeOf(declaration, variable));
    } else if (!isLocal && ts.isExportAssignment(declaration)) {
      variable.first = this.inScope(this.#globals, () => evaluate(this, declaration.expression));
    } else if (!isLocal) {
      const whole = ts.findAncestor(declaration, ts.isVariableDeclaration);
      if (whole?.initializer) this.inScope(this.#globals, () => bind(this, whole, evaluate(this, whole.initializer)));
      else variable.first = input(`global at ${declaration.pos}`);
    }
    return variable;
  }

  /** A function or a class, as a value. */
  codeOf(node, variable = {}) {
    const self = ts.isArrowFunction(node) ? { self: this.scope.frame.self ?? [] } : {};
    const thing = new Thing({ code: { node, scope: this.scope, ...self } });
    variable.first = [thing];
    if (ts.isClassLike(node)) {
      const [base] = node.heritageClauses?.find((it) => it.token === ts.SyntaxKind.ExtendsKeyword)?.types ?? [];
      thing.code.base = base && { node: base.expression, value: evaluate(this, base.expression) };
      const statics = this.methodsOf(node, true), methods = this.methodsOf(node, false), bases = thing.code.base?.value ?? [];
      thing.inherited = (step) => unite(statics(step), get(bases, step));
      thing.code.methods = (step) => (step.name !== undefined && methods(step).length > 0 ? methods(step) : unite(methods(step), ...bases.map((it) => it.code?.methods?.(step) ?? [])));
      this.#initialize(node, [thing], true);
    }
    return [thing];
  }

  methodsOf(node, wantsStatic) {
    const own = node.members.filter((it) => it.name && it.body && isStatic(it) === wantsStatic);
    const methods = own.map((it) => new Thing({ code: { node: it, scope: this.scope } }));
    return (step) => methods.filter(({ code }) => ts.isComputedPropertyName(code.node.name) ? step.name === undefined : code.node.name.text === (step.name ?? code.node.name.text));
  }

  #initialize(node, self, wantsStatic) {
    for (const field of node.members.filter((it) => ts.isPropertyDeclaration(it) && it.initializer && isStatic(it) === wantsStatic)) {
      const value = this.inScope({ variables: new Map(), outer: this.scope, frame: { self } }, () => evaluate(this, field.initializer));
      this.put(self, field.name.text === undefined ? ANY : named(field.name.text), value, field);
    }
  }

  /** A value as the language's functions see it: the actor as its fields are now, and an iterator as its items. */
  contents(value) {
    const fields = () => [...this.fields].map((name) => [named(name), this.copies.read(name)]);
    return value.flatMap((thing) => (thing.isActor ? new Thing({ members: fields() }) : thing.pull ? listOf(thing.pull()) : thing));
  }

  /** A value that is computed from these, any of which may turn itself into a number or a text. */
  mix(node, ...operands) {
    const converted = (thing) => (thing.place || thing.isOpaque ? [] : CONVERSIONS.flatMap((step) => get([thing], step)).filter((it) => it.code));
    const convert = (thing) => [thing, ...this.callAll(converted(thing), { node, self: [thing], given: [] })];
    return this.copies.mix(...operands.map((value) => this.contents(value).flatMap(convert)));
  }

  /** A member of a value, which a getter may give. */
  member(value, step, node) {
    const found = get(value, step), isAccessor = (thing) => thing.code && ts.isAccessor(thing.code.node);
    const getters = found.filter((thing) => isAccessor(thing) && ts.isGetAccessor(thing.code.node));
    return unite(found.filter((thing) => !isAccessor(thing)), this.callAll(getters, { node, self: value, given: [] }));
  }

  /** Writes a member. `text` would read it, and `node` gives the value. */
  put(targets, step, value, node, text, isAssignment = false) {
    const { copies } = this, site = this.site(node, text);
    this.learn(node, value);
    for (const thing of targets) {
      const isField = thing.isActor && this.fields.has(step.name);
      const setters = isField || step.name === undefined ? [] : get([thing], step).filter((it) => it.code && ts.isSetAccessor(it.code.node));
      this.callAll(setters, { node, self: [thing], given: [value] });
      if (thing.isActor) {
        for (const root of [...this.fields].filter((name) => name === (step.name ?? name))) copies.store({ root, path: [] }, value, site);
      } else if (!thing.isComputed) {
        if (text && step !== ADDED && copies.isFresh(thing)) copies.store({ ...thing.place, path: [...thing.place.path, step] }, value, site);
        if (text && !thing.place) copies.changeStored(thing, step, value, site);
        if (step.name === "length" && value[0]?.constant === "0" && copies.isFresh(thing)) copies.clear(thing.place);
        const isOneMember = isAssignment && targets.length === 1 && thing.round?.isOpen && step.name !== undefined;
        if (isOneMember) copies.now?.assigned.set(thing.variableFor(step, (variable) => copies.now?.valueOf(variable) ?? []), value);
        // What is appended to a list of the state is from then on as current as the rest of it.
        else if (step !== ADDED || !copies.isFresh(thing)) thing.members.push([step, value]);
      }
    }
  }

  /** Calls whatever a value may be. */
  call(callee, asked) {
    const { node, self } = asked, tables = self.filter((thing) => thing.table);
    const functions = callee.filter((thing) => thing.code);
    if (tables.length > 0) return unite(...tables.map((it) => callTable(this, it.table, asked)));
    if (functions.length > 0) return this.callAll(callee.filter((thing) => thing.code || thing.isOpaque), asked);
    const { source } = this, named = node.expression?.name ?? node.expression;
    const declared = named && ts.isIdentifier(named) ? source.declarationOf(named) : undefined;
    const owner = source.ownerOf(declared) ?? (ts.isCallLikeExpression(node) ? source.ownerOf(source.checker.getResolvedSignature(node)?.declaration) : undefined);
    if (owner === "sdk" || (ts.isCallExpression(node) && source.typeNameOf(node) === "Call")) return callSdk(this, asked);
    if (owner === "language") return callLanguage(this, asked);
    const memories = callee.filter((thing) => thing.isOpaque);
    const isForResult = owner === "package" && !source.isForEffect(node);
    return this.callAll(memories.length > 0 ? memories : [this.packages], { ...asked, isForResult });
  }

  /** Calls one of these, whichever it is. */
  callAll(functions, asked) {
    const { copies } = this, before = copies.now;
    if (functions.length === 0 || !before) return [];
    let after = asked.isGuess ? before : undefined;
    const results = functions.map((thing) => {
      copies.now = functions.length > 1 || asked.isGuess ? before.copy() : before;
      const result = thing.code ? this.#callCode(thing.code, asked) : this.#callOpaque(thing, asked);
      after = after ? Moment.join(after, copies.now) : copies.now;
      return result;
    });
    copies.now = after;
    return unite(...results);
  }

  /** Calls any of these, or none. One guess calls no function twice, whatever further guesses it leads to. */
  guess(functions, asked) {
    const outer = this.#guessed, guessed = (this.#guessed ??= new Set());
    const isNew = ({ code }) => !guessed.has(code.node) && guessed.add(code.node);
    const result = this.callAll(functions.toReversed().filter(isNew), { ...asked, isGuess: true });
    this.#guessed = outer;
    return result;
  }

  #callOpaque(memory, asked) {
    if (this.#open.includes(memory)) return this.put([memory], ANY, asked.given.flat(), asked.node) ?? [memory];
    this.#open.push(memory);
    const result = callOpaque(this, asked, memory);
    this.#open.pop();
    return result;
  }

  #callCode(code, asked) {
    const { node } = code, depth = this.#open.filter((it) => it === node).length;
    const { source } = this, operands = unite(asked.self, ...asked.given);
    // The outer calls have shown all that it does.
    if (depth > 0 && (depth > RECURSION_MAX || source.isPlain(node))) return [opaque(computedFrom(operands))];
    // Only a function that is given a stale copy can write one.
    if (this.isCoarse && source.isPlain(node) && !reach(operands).some((thing) => this.copies.isUnwatched(thing))) {
      return this.#callOpaque(source.mayShare(node) ? this.packages : opaque([]), asked);
    }
    this.#open.push(node);
    const isAsync = ts.getCombinedModifierFlags(node) & ts.ModifierFlags.Async;
    const enter = () => (ts.isClassLike(node) ? this.#construct(code, asked) : this.#enter(code, asked, isAsync));
    const result = node.asteriskToken || (isAsync && !asked.isAwaited) ? this.beside(enter) : this.isCoarse ? this.#summaries.call(this, node, asked, enter) : enter();
    if (isAsync && asked.isAwaited && !node.asteriskToken) asked.hasWaited = true;
    this.#open.pop();
    return result;
  }

  #construct(code, asked) {
    const { node, scope, base, methods } = code;
    const self = asked.isSuper ? asked.self : [this.#isMaking && node === this.#class ? this.actor : new Thing({ inherited: methods, round: this.round })];
    const constructor = node.members.find((it) => ts.isConstructorDeclaration(it) && it.body);
    const callBase = (given) => {
      const made = this.call(base.value, { node: asked.node, name: "", self, given, isSuper: true });
      if (!base.value.some((thing) => thing.code)) self.forEach((thing) => thing.members.push([ANY, [opaque(unite(made, ...given))]]));
    };
    if (base && !constructor) callBase(asked.given);
    this.inScope(scope, () => this.#initialize(node, self, false));
    if (constructor) this.#enter({ node: constructor, scope, callBase }, { self, given: asked.given });
    return self;
  }

  #enter({ node, scope, self: bound, callBase }, { self, given, rest = [] }, isAsync = false) {
    const frame = { self: bound ?? self, callBase, given, isAsync, result: { first: [] }, yields: [], exits: new Map(), node };
    return this.inScope({ variables: new Map(), outer: scope, frame }, () => {
      node.parameters.filter((it) => it.name.text !== "this").forEach((parameter, index) => {
        const value = parameter.dotDotDotToken ? listOf(unite(...given.slice(index), rest)) : unite(given[index] ?? [], rest);
        const whole = bind(this, parameter, value);
        if (ts.isParameterPropertyDeclaration(parameter, node)) this.put(self, named(parameter.name.text), whole, parameter);
      });
      run(this, node.body);
      this.copies.now = Moment.join(this.copies.now, frame.exits.get(node));
      const result = this.copies.now?.take(frame.result) ?? [];
      return node.asteriskToken ? listOf(unite(frame.yields, result)) : result;
    });
  }
}
