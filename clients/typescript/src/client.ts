// Sends a request until it has an answer that is final, or time is up.

import { type Answer, CrankError, isOverload, objectIn, problemOf, type Receipt, running, Setback } from "./answer.js";
import { exchange, sendAll } from "./batch.js";
import { Effort } from "./effort.js";
import { type EventOptions, Events, type FeedOptions } from "./events.js";
import { readText } from "./files.js";
import { Gatherer } from "./gatherer.js";
import { stringify } from "./json.js";
import type { LogPage, Snapshot, TaskPage, Trace } from "./lists.js";
import { CONNECTIONS_MAX, type Message, Nodes } from "./nodes.js";
import { asLine, asMessage, type Call, keyed, newKey, path, query, type Read, type Sent } from "./request.js";
import { Throttle } from "./throttle.js";

const TIMEOUT_MS = 30_000;
/** By default nginx takes a request line of 8 KiB. A longer read goes as a line of a batch. */
const TARGET_BYTES_MAX = 7000;
/** Few larger calls share a body, so they could keep every connection. When those are short, such a call asks only to be saved, and is then polled for. */
const SMALL_CALL_BYTES = 1 << 10;

/** How to reach a cluster. */
export interface ClientOptions {
  /** Nodes of one cluster, as a list or with commas between them. By default, `CRANK_URL`. */
  urls?: string | readonly string[];
  /** It is sent only over TLS. By default, `CRANK_TOKEN`. */
  token?: string;
  /** The path of the authority's certificate. By default, `CRANK_CA_CERT`. */
  caCert?: string;
  /** How long a request may take. By default 30 seconds, which begin again whenever a node says that a call still runs. */
  timeoutMs?: number;
}

/** A handle on a cluster. A result's type `T` is taken on trust: nothing checks it. */
export class Client {
  readonly #nodes: Nodes;
  readonly #gatherer: Gatherer;
  readonly #runningGatherer: Gatherer;
  readonly #throttle = new Throttle();
  readonly #timeoutMs: number;
  readonly #isPatient: boolean;
  /** The calls and reads that are under way. */
  #sending = 0;

  constructor({
    urls = process.env.CRANK_URL ?? "",
    token = process.env.CRANK_TOKEN,
    caCert = process.env.CRANK_CA_CERT,
    timeoutMs,
  }: ClientOptions = {}) {
    this.#isPatient = timeoutMs === undefined;
    timeoutMs ??= TIMEOUT_MS;
    const ca = caCert ? readText(caCert) : undefined;
    // Given nothing, Node would trust the system's authorities instead.
    if (ca?.includes("CERTIFICATE-----") === false) throw new TypeError(`${caCert} has no certificate`);
    this.#nodes = new Nodes(typeof urls === "string" ? urls.split(",") : urls, token, ca, timeoutMs);
    this.#gatherer = new Gatherer(this.#nodes);
    this.#runningGatherer = Gatherer.forRunningCalls(this.#nodes);
    this.#timeoutMs = timeoutMs;
  }

  /** The URL that the next attempt goes to. */
  get node(): string {
    return this.#nodes.current;
  }

  /** Closes its connections, and fails what is under way. Idle ones keep no process alive. */
  close(): void {
    this.#nodes.close();
  }

  /** Calls a method, at most once for each key, and waits for its end. */
  call<T = unknown>(
    type: string,
    id: string,
    method: string,
    args?: unknown,
    options: Pick<Call, "key"> = {},
  ) {
    return this.send<T>({ type, id, method, args, ...options });
  }

  /** Reads a view: linearizably, unless `minBatch` lets any replica that far on answer. */
  read<T = unknown>(
    type: string,
    id: string,
    view: string,
    args?: unknown,
    options: Pick<Read, "minBatch"> = {},
  ) {
    return this.send<T>({ type, id, view, args, ...options });
  }

  /** Sends a call or a read. A call with the same key again gets its first answer. */
  async send<T = unknown>(request: Call | Read): Promise<Answer<T>> {
    const settled = keyed(request);
    const effort = this.#effort(settled);
    // Written once and now, so that every attempt is the same even if the caller changes the argument.
    const args = stringify(settled.args);
    effort.carries(args);
    const isLargeCall = "method" in settled && args.length > SMALL_CALL_BYTES;
    let wasHurried = false;
    const attempt = async (isFirst: boolean) => {
      if (wasHurried && effort.request !== undefined) {
        try {
          return await this.#attemptResult(get("requests", effort.request), effort);
        } catch (thrown) {
          // If a recovery has lost it, its key has it run once.
          if (problemOf(thrown).code !== "unknown_request") throw thrown;
        }
      }
      // First attempts share a request, since they all have about as much time. So do running calls, or they would keep every connection.
      const isCrowded = effort.wasRunning ? this.#sending > CONNECTIONS_MAX / 2 : isFirst && this.#sending > CONNECTIONS_MAX;
      const share = (gatherer: Gatherer) => gatherer.attempt(asLine(settled, args), effort.attemptLimitMs(), effort.wasRunning);
      let answer = isFirst && this.#sending > this.#nodes.room ? await share(this.#gatherer) : undefined;
      if (isCrowded && !isLargeCall) answer ??= await share(this.#runningGatherer);
      if (answer !== undefined) return answer;
      wasHurried = isLargeCall && this.#sending > CONNECTIONS_MAX / 2;
      const message = asMessage(settled, args, wasHurried ? { prefer: "respond-async" } : {});
      return message.target.length > TARGET_BYTES_MAX ? this.#attemptLine(asLine(settled, args), effort) : this.#attemptResult(message, effort);
    };
    this.#sending++;
    try {
      return (await this.#repeat(attempt, effort)) as Answer<T>;
    } finally {
      this.#sending--;
    }
  }

  /** Returns as soon as a call is saved, after which it is never lost. See {@link wait}. */
  async submit(call: Call): Promise<Receipt> {
    const settled = keyed(call);
    const message = asMessage(settled, stringify(settled.args), { prefer: "respond-async" });
    return this.#retry<Receipt>(message, "request", this.#effort(settled));
  }

  /** Polls until a saved call has ended. At a timeout, the error is `unknown` (`running`). */
  async wait<T = unknown>(
    request: Receipt | string,
    { timeoutMs }: { timeoutMs?: number } = {},
  ): Promise<Answer<T>> {
    const name = typeof request === "string" ? request : request.request;
    if (name === undefined) throw new TypeError("only a call can be waited for");
    return this.#poll<T>(get("requests", name), timeoutMs ?? this.#timeoutMs, timeoutMs === undefined && this.#isPatient);
  }

  /**
   * Cancels a saved call, and returns once that has been undone. It is refused with `too_late` if the call goes on, and with
   * `already_ended` if that has ended otherwise. The note is for the call's trace.
   */
  async cancel(request: Receipt | string, { note = "" } = {}): Promise<void> {
    const name = typeof request === "string" ? request : request.request;
    if (name === undefined) throw new TypeError("only a call can be cancelled");
    await this.#command<Receipt>(path("requests", name, "cancel"), { note }, "request");
  }

  /**
   * The answer to the call that had a key, however long ago, or `undefined` if there was none. It runs nothing, and
   * otherwise ends as {@link wait} does. An error that is neither `failed` nor `stalled` says nothing of the call.
   * Only auditors and admins may name another `principal`.
   */
  async lookUp<T = unknown>(
    type: string,
    id: string,
    key: string,
    { principal }: { principal?: string } = {},
  ): Promise<Answer<T> | undefined> {
    const target = path("keys", type, id, key) + query({ principal });
    try {
      return await this.#poll<T>({ method: "GET", target }, this.#timeoutMs);
    } catch (error) {
      if (error instanceof CrankError && error.code === "unknown_request") return undefined;
      throw error;
    }
  }

  /** Sends many, which run in no set order. Lists how each ended, in the order given. */
  async batch<T = unknown>(requests: Iterable<Call | Read>): Promise<(Answer<T> | CrankError)[]> {
    return sendAll<T>(this.#nodes, Array.from(requests, keyed), (it) => this.#effort(it));
  }

  /** What a kernel's actors emit, each once and in order. */
  events<T = unknown>(kernel: number, options: EventOptions = {}): Events<T> {
    return new Events<T>(this.#nodes, path("events"), { ...options, kernel }, this.#timeoutMs);
  }

  /** The events for one actor, from all kernels, each once and in order. */
  feed<T = unknown>(type: string, id: string, options: FeedOptions = {}): Events<T> {
    return new Events<T>(this.#nodes, path("feeds", type, id), options, this.#timeoutMs);
  }

  /** The ids of a type's actors, in order, as far as the token's scopes take them in. */
  async *actors(type: string, { prefix = "" } = {}): AsyncGenerator<string> {
    let after: string | undefined;
    do {
      const message = ask(["actors", type], { prefix, after, limit: 10_000 });
      const page = await this.#retry<{ ids: string[]; next: string | null }>(message, "ids");
      yield* page.ids;
      after = page.next ?? undefined;
    } while (after !== undefined);
  }

  /** The handlers that wait. For more, give a page's `next` as `after`. */
  tasks(options: { after?: string; limit?: number } = {}): Promise<TaskPage> {
    return this.#retry<TaskPage>(ask(["tasks"], options), "tasks");
  }

  /** What actors have logged lately. To follow, give a page's `next` as `after`. */
  logs(options: { type?: string; id?: string; after?: string } = {}): Promise<LogPage> {
    return this.#retry<LogPage>(ask(["logs"], options), "lines");
  }

  /** A close is refused with `trades_open` unless the trades under way end within 300 ms. */
  takeSnapshot({ close = false } = {}): Promise<Snapshot> {
    return this.#command<Snapshot>(path("snapshots"), { close }, "id");
  }

  /** Every delivery that a request caused, as `crank trace --json` gives it. For auditors. */
  trace(request: string): Promise<Trace> {
    return this.#retry<Trace>({ ...get("history", "traces", request), takesAReplay: true }, "deliveries");
  }

  /** All snapshots, oldest first. */
  async snapshots(): Promise<Snapshot[]> {
    return (await this.#retry<{ snapshots: Snapshot[] }>(get("snapshots"), "snapshots")).snapshots;
  }

  /** Reads a view as it was at a snapshot. */
  readAt<T = unknown>(snapshot: string, type: string, id: string, view: string, args?: unknown): Promise<Answer<T>> {
    const wanted = { snapshot, args: args === undefined ? undefined : stringify(args) };
    return this.#retry<Answer<T>>({ ...ask(["actors", type, id, view], wanted), takesAReplay: true }, "result");
  }

  /** The kernel where an actor lives, and so where its events are. */
  async kernelOf(type: string, id: string): Promise<number> {
    return (await this.#retry<{ kernel: number }>(get("route", type, id), "kernel")).kernel;
  }

  /** Every kernel. */
  async kernels(): Promise<number[]> {
    const { kernels } = await this.#retry<{ kernels: number }>(get("apps"), "kernels");
    return [...Array(kernels).keys()];
  }

  #command<T>(target: string, order: object, member: keyof T & string): Promise<T> {
    const key = newKey();
    const headers = { "idempotency-key": key, "content-type": "application/json" };
    return this.#retry<T>({ method: "POST", target, headers, body: stringify(order) }, member, this.#effort({ key }));
  }

  #poll<T>(message: Message, timeoutMs: number, isPatient = false): Promise<Answer<T>> {
    const effort = new Effort(timeoutMs, undefined, true, isPatient);
    return this.#repeat(() => this.#attemptResult<T>(message, effort), effort);
  }

  async #attemptResult<T>(message: Message, effort: Effort): Promise<Answer<T>> {
    const state = objectIn<Answer<T>>(await this.#attempt(message, effort), "result", "request");
    if (state.result !== undefined) return state;
    throw new Setback(running(state.request));
  }

  #attemptLine(line: string, effort: Effort): Promise<Answer> {
    return new Promise((resolve, reject) => {
      exchange(this.#nodes, [line], effort.attemptLimitMs(), (_, told) => (told instanceof Setback ? reject(told) : resolve(told))).catch(reject);
    });
  }

  #effort(sent?: Sent): Effort {
    return new Effort(this.#timeoutMs, sent, false, this.#isPatient);
  }

  #retry<T>(message: Message, member: keyof T & string, effort = this.#effort()): Promise<T> {
    return this.#repeat(async () => objectIn<T>(await this.#attempt(message, effort), member), effort);
  }

  async #attempt(message: Message, effort: Effort): Promise<string> {
    effort.carries(message.body);
    let body = "";
    for await (const whole of this.#nodes.attempt(message, effort.attemptLimitMs(message.takesAReplay))) body = whole;
    return body;
  }

  async #repeat<T>(attempt: (isFirst: boolean) => Promise<T>, effort: Effort): Promise<T> {
    for (let isFirst = true, wasThrottled = false; ; isFirst = false) {
      try {
        const answer = await attempt(isFirst);
        this.#throttle.noteAnswer(wasThrottled);
        return answer;
      } catch (thrown) {
        const problem = problemOf(thrown);
        wasThrottled = isOverload(problem);
        if (wasThrottled) this.#throttle.noteOverload();
        do await effort.pause(problem);
        while (wasThrottled && !this.#throttle.takeRetry());
      }
    }
  }
}

function get(...segments: string[]): Message {
  return { method: "GET", target: path(...segments) };
}

function ask(segments: string[], parameters: Parameters<typeof query>[0]): Message {
  return { method: "GET", target: path(...segments) + query(parameters) };
}
