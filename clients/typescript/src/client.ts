// Sends a request until it has an answer that is final, or time is up.

import { type Answer, type CrankError, objectIn, problemOf, type Receipt } from "./answer.js";
import { sendAll } from "./batch.js";
import { Effort } from "./effort.js";
import { type EventOptions, Events } from "./events.js";
import { readText } from "./files.js";
import { type Message, Nodes } from "./nodes.js";
import { asMessage, type Call, keyed, path, type Read, type Sent } from "./request.js";

const STILL_RUNNING = {
  status: 202,
  code: "running",
  outcome: "unknown",
  detail: "it has not ended",
} as const;

/** How to reach a cluster. */
export interface ClientOptions {
  /** Nodes of one cluster, as a list or with commas between them. By default, `CRANK_URL`. */
  urls?: string | readonly string[];
  /** It is sent only over TLS. By default, `CRANK_TOKEN`. */
  token?: string;
  /** The path of the authority's certificate. By default, `CRANK_CA_CERT`. */
  caCert?: string;
  /** How long to keep trying one request: 30 seconds by default. */
  timeoutMs?: number;
}

/** A handle on a cluster. A result's type `T` is taken on trust: nothing checks it. */
export class Client {
  readonly #nodes: Nodes;
  readonly #timeoutMs: number;

  constructor({
    urls = process.env.CRANK_URL ?? "",
    token = process.env.CRANK_TOKEN,
    caCert = process.env.CRANK_CA_CERT,
    timeoutMs = 30_000,
  }: ClientOptions = {}) {
    const ca = caCert ? readText(caCert) : undefined;
    // Given nothing, Node would trust the system's authorities instead.
    if (ca?.includes("CERTIFICATE-----") === false) throw new TypeError(`${caCert} has no certificate`);
    this.#nodes = new Nodes(typeof urls === "string" ? urls.split(",") : urls, token, ca, timeoutMs);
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
    return this.#retry<Answer<T>>(asMessage(settled), "result", this.#effort(settled));
  }

  /** Returns as soon as a call is saved, after which it is never lost. See {@link wait}. */
  async submit(call: Call): Promise<Receipt> {
    const settled = keyed(call);
    const message = asMessage(settled, { prefer: "respond-async" });
    return this.#retry<Receipt>(message, "request", this.#effort(settled));
  }

  /** Polls until a saved call has ended. If it runs on, the error is `unknown` (`running`). */
  async wait<T = unknown>(
    request: Receipt | string,
    { timeoutMs = this.#timeoutMs } = {},
  ): Promise<Answer<T>> {
    const name = typeof request === "string" ? request : request.request;
    if (name === undefined) throw new TypeError("only a call can be waited for");
    const effort = new Effort(timeoutMs, undefined, true);
    for (;;) {
      const state = await this.#retry<Receipt | Answer<T>>(get("requests", name), "request", effort);
      if ("result" in state) return state;
      await effort.pause(STILL_RUNNING);
    }
  }

  /** Sends many, which run in no set order. Lists how each ended, in the order given. */
  async batch<T = unknown>(requests: Iterable<Call | Read>): Promise<(Answer<T> | CrankError)[]> {
    return sendAll<T>(this.#nodes, Array.from(requests, keyed), this.#timeoutMs);
  }

  /** What a kernel's actors emit, each once and in order. */
  events<T = unknown>(kernel: number, options: EventOptions = {}): Events<T> {
    return new Events<T>(this.#nodes, kernel, options, this.#timeoutMs);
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

  #effort(sent?: Sent): Effort {
    return new Effort(this.#timeoutMs, sent);
  }

  async #retry<T>(message: Message, member: keyof T & string, effort = this.#effort()): Promise<T> {
    for (;;) {
      try {
        for await (const body of this.#nodes.attempt(message, effort.attemptLimitMs())) {
          return objectIn<T>(body, member);
        }
      } catch (thrown) {
        await effort.pause(problemOf(thrown));
      }
    }
  }
}

function get(...segments: string[]): Message {
  return { method: "GET", target: path(...segments) };
}
