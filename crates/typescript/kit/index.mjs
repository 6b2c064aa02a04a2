// The test's side of the protocol in `crates/test-kit/src/protocol.rs`. `index.d.ts` says what each part is for.

import { spawn } from "node:child_process";
import { createInterface } from "node:readline";
import { setImmediate as everyPromiseThatCan } from "node:timers/promises";

export { strict as assert } from "node:assert";

export class Failure extends Error {}

/** Tests take turns, so that their stories do not mingle. */
let turn = Promise.resolve();

let isMatched = process.argv[2] === undefined;
process.on("exit", () => {
  if (isMatched) return;
  console.error(`no test has \`${process.argv[2]}\` in its name`);
  process.exitCode = 1;
});

// `allowIncidents` lets a seed pass that leaves dead letters or stalled tasks. Off because the test
// then misses those. Turn it on in a test that means to leave them. No gain was measured, and there
// is no journal entry.
export function simulate(name, test, { seeds = 100, allowIncidents = false, apps = ["."] } = {}) {
  if (!name.includes(process.argv[2] ?? "")) return;
  isMatched = true;
  turn = turn.then(async () => {
    const report = await find(test, { test: name, seeds, allows_incidents: allowIncidents, apps });
    console.log(report ? `${name} ... FAILED\n\n${report}\n` : `${name} ... ok`);
    if (report) process.exitCode = 1;
  });
}

/** The report of the first seed that fails, if any does. */
async function find(test, hello) {
  const simulator = new Simulator();
  try {
    simulator.tell({ hello });
    for (let begun; (begun = await simulator.ask("begin")) !== "done"; ) {
      const { failed } = await simulator.ask({ end: await new Cluster(simulator, begun.seed).run(test) });
      if (failed) return failed;
    }
  } finally {
    simulator.close();
  }
}

class Cluster {
  #simulator;
  #chance;
  #principal = "";
  #started = 0;
  #waiting = new Map();
  #calls = new Map();
  #server = ({ url }) => {
    throw new Error(`the app calls ${url}: \`serve\` it`);
  };

  constructor(simulator, seed) {
    this.#simulator = simulator;
    this.#chance = BigInt(seed);
  }

  /** Runs a test to its end, and returns what went wrong. Time passes only when none of the test can go on. */
  async run(test) {
    let failure;
    const whole = async () => {
      await test(this);
      await this.settle();
    };
    whole().then(() => (failure = null), (thrown) => (failure = describe(thrown)));
    for (;;) {
      await everyPromiseThatCan();
      if (failure !== undefined) return failure;
      if (this.#waiting.size === 0) return "the test awaits something other than its cluster";
      const { ended, broken } = await this.#listen();
      if (broken) return broken;
      const [number, { Ok, Err }] = ended;
      const { resolve, reject } = this.#waiting.get(number);
      this.#waiting.delete(number);
      if (Err) reject(Object.assign(new Failure(Err.detail), { outcome: Err.outcome }));
      else resolve(Ok);
    }
  }

  call(path, argument = null) {
    const call = this.#start({ call: { path, argument, principal: this.#principal } });
    this.#calls.set(call, this.#started);
    return call;
  }

  cancel(call) {
    if (!this.#calls.has(call)) throw new TypeError("`cancel` takes the very promise that `call` returned");
    return this.#start({ cancel: this.#calls.get(call) });
  }

  deploy(path) {
    return this.#start({ deploy: path });
  }

  events() {
    return this.#start({ events: null });
  }

  feed(actor) {
    return this.#start({ events: actor });
  }

  send(path, argument) {
    this.call(path, argument);
  }

  read(path, argument = null) {
    return this.#start({ read: { path, argument, principal: this.#principal } });
  }

  signIn(principal) {
    this.#principal = principal;
  }

  serve(server) {
    this.#server = server;
  }

  sleep(milliseconds) {
    return this.#start({ sleep: Math.ceil(milliseconds) });
  }

  settle() {
    return this.#start("settle");
  }

  /** SplitMix64, as in the Rust kit. */
  between(least, most) {
    const stir = (bits, shift, by) => BigInt.asUintN(64, (bits ^ (bits >> shift)) * by);
    this.#chance = BigInt.asUintN(64, this.#chance + 0x9e3779b97f4a7c15n);
    const mixed = stir(stir(stir(this.#chance, 30n, 0xbf58476d1ce4e5b9n), 27n, 0x94d049bb133111ebn), 31n, 1n);
    return least + Number((mixed * BigInt(most - least + 1)) >> 64n);
  }

  pick(items) {
    return items[this.between(0, items.length - 1)];
  }

  /** Lets time pass until something ends, and serves meanwhile. */
  async #listen() {
    let [heard, broken] = [await this.#simulator.ask("wait"), null];
    while (heard.fetch) {
      let respond = "unreachable";
      try {
        const response = this.#server(heard.fetch);
        if (response instanceof Promise) throw new Error("a server must answer at once; the seed decides how long that takes");
        const { status = 200, json, text = "" } = response;
        respond = typeof response === "string" ? response : json === undefined ? { text: [status, text] } : { json: [status, json] };
      } catch (thrown) {
        broken ??= describe(thrown);
      }
      heard = await this.#simulator.ask({ respond });
    }
    return broken ? { broken } : heard;
  }

  #start(errand) {
    this.#simulator.tell({ start: [++this.#started, errand] });
    const ending = new Promise((resolve, reject) => this.#waiting.set(this.#started, { resolve, reject }));
    // A call may well fail before the test gets round to awaiting it.
    ending.catch(() => {});
    return ending;
  }
}

/** Refuses what JSON would alter, as the client does. */
function exact(value) {
  if (typeof value === "bigint") return { $bigint: `${value}` };
  if (ArrayBuffer.isView(value)) return [...value];
  if (typeof value === "number" && !Number.isFinite(value)) throw new TypeError(`JSON cannot hold ${value}`);
  if (value instanceof Map || value instanceof Set) throw new TypeError("JSON would have a Map or a Set empty: give an object or an array");
  return value;
}

/** What was thrown, and where in the test. */
function describe(thrown) {
  const place = thrown?.stack?.match(/(?:src|tests)\/[^\s()]*\.test\.ts:\d+/)?.[0];
  return `${thrown?.message ?? thrown}`.trimEnd() + (place ? `\n(at ${place})` : "");
}

/** A running `crank simulate`. */
class Simulator {
  #process = spawn(process.env.CRANK_PROGRAM ?? "crank", ["simulate"], { stdio: ["pipe", "pipe", "inherit"] });
  #lines = createInterface({ input: this.#process.stdout })[Symbol.asyncIterator]();

  constructor() {
    // That it has ended is noticed when it does not answer.
    this.#process.stdin.on("error", () => {});
  }

  tell(said) {
    const marked = JSON.stringify(said, (_, value) => exact(value));
    this.#process.stdin.write(`${marked.replace(/\{"\$bigint":"(-?\d+)"\}/g, "$1")}\n`);
  }

  async ask(said) {
    this.tell(said);
    const { value: line, done } = await this.#lines.next();
    if (done) throw new Error("`crank simulate` has ended; it should have said why");
    // Strings are matched only so that digits within them are passed over.
    const mark = (token) => (/^-?\d+$/.test(token) && !Number.isSafeInteger(+token) ? `{"$bigint":"${token}"}` : token);
    const marked = line.replace(/"(?:[^"\\]|\\.)*"|-?\d[\d.eE+-]*/g, mark);
    return JSON.parse(marked, (_, value) => (value?.$bigint ? BigInt(value.$bigint) : value));
  }

  close() {
    this.#process.stdin.end();
  }
}
