// Connections to a cluster. One node is used until it disappoints, and then the next.
//
// This uses Node's own HTTP, since `fetch` cannot be given an authority, does not say whether a
// request can have left, and rewrites a path that has an id of "..".

import * as http from "node:http";
import * as https from "node:https";
import { createSecureContext } from "node:tls";
import { type Problem, problemIn, Setback, tooLarge, unanswered, unsent, willPass } from "./answer.js";
import { CLUSTER, clusterOf, CONNECT_LIMIT_MS, hasPassedAProxy, Probes } from "./probe.js";

/** A node allows each principal 256. More requests than this wait their turn. Streams of events never do. */
export const CONNECTIONS_MAX = 128;
/** A handshake takes milliseconds of this process. A hundred at once could all outlast their attempts. */
const HANDSHAKES_MAX = 8;
/** How often a client that has left its own site asks whether that serves again. */
const RETURN_INTERVAL_MS = 5000;

export interface Message {
  method: "GET" | "POST";
  target: string;
  headers?: Record<string, string>;
  body?: string;
  signal?: AbortSignal;
  takesAReplay?: boolean;
  /** Whether it may keep its connection for ever, and so must not take one that requests wait for. */
  isEndless?: boolean;
  /** Called before the first line of a batch's response, if that has passed a proxy. */
  onProxy?: () => void;
}

export class Nodes {
  current: string;
  #urls: string[];
  readonly #bearer: Record<string, string>;
  readonly #agents: Record<"pooled" | "batches" | "endless", { plain: http.Agent; secure: https.Agent }>;
  readonly #attemptLimitMs: number;
  readonly #probes: Probes;
  #cluster: string | undefined;
  /** The addresses in its site, if there are others too. */
  #near: string[] | undefined;
  /** Those that were given before them, and were silent. */
  #first: string[] = [];
  #nextReturnMs = 0;
  #hasProbed = false;
  #isClosed = false;
  #secured = 0;

  constructor(urls: readonly string[], token: string | undefined, ca: string | undefined, timeoutMs: number) {
    this.#urls = [...new Set(urls.map((url) => url.trim().replace(/\/$/, "")))];
    if (urls.length === 0 || !this.#urls.every((url) => /^https?:\/\/[^/]+$/.test(url))) {
      throw new TypeError("give the nodes' URLs, as in https://alpha:7401, or set CRANK_URL");
    }
    this.current = this.#urls[Math.floor(Math.random() * this.#urls.length)]!;
    this.#bearer = token ? { authorization: `Bearer ${token.trim()}` } : {};
    // A node that falls silent must leave time to try another.
    this.#attemptLimitMs = this.#urls.length > 1 ? timeoutMs / 2 : Infinity;
    const secureContext = createSecureContext({ ca });
    const agents = (pool: http.AgentOptions) => ({
      plain: new http.Agent(pool),
      secure: new https.Agent({ ...pool, secureContext }),
    });
    const pooled = agents({ keepAlive: true, maxSockets: CONNECTIONS_MAX });
    // Batches have their own, or a few calls that run long would keep thousands from being sent.
    const batches = agents({ keepAlive: true, maxSockets: CONNECTIONS_MAX / 2 });
    this.#agents = { pooled, batches, endless: agents({}) };
    const health = { method: "GET", target: "/healthz", isEndless: true } as const;
    this.#probes = new Probes(this.#urls, (url) => this.#request(url, health));
  }

  /** How many requests may have connections of their own just now. */
  get room(): number {
    return this.current.startsWith("https:") ? Math.min(CONNECTIONS_MAX, this.#secured + HANDSHAKES_MAX) : CONNECTIONS_MAX;
  }

  close(): void {
    this.#isClosed = true;
    for (const agent of Object.values(this.#agents).flatMap(Object.values)) agent.destroy();
  }

  /** Of many requests that one node lets down, only the first moves the client on. */
  blame(url: string, problem: Problem): void {
    // Every node would say the same of a paused vat.
    const isBlameless = [202, 429].includes(problem.status) || problem.code === "paused";
    if (this.#isClosed || !this.#hasProbed) return;
    if (isBlameless || !willPass(problem) || url !== this.current) return;
    const { silent } = this.#probes;
    if (problem.status === 0) silent.add(url);
    this.#nextReturnMs = performance.now() + RETURN_INTERVAL_MS;
    const place = this.#urls.indexOf(url) + 1;
    const turns = [...this.#urls.slice(place), ...this.#urls.slice(0, place)];
    this.current = turns.find((it) => !silent.has(it)) ?? turns[0]!;
    for (const other of silent) if (other !== url) this.#probes.askAgain(other);
  }

  /** Learns which cluster the URLs lead to. */
  async #probe(limitMs: number, signal?: AbortSignal): Promise<void> {
    const { answering, cluster } = await this.#probes.wait(limitMs, signal);
    if (this.#hasProbed) return;
    const near = this.#probes.near(answering);
    if (!near.includes(this.current)) this.current = near[Math.floor(Math.random() * near.length)]!;
    // The other sites get their turns only after this one's nodes.
    if (near.length < answering.length) [this.#near, this.#urls] = [near, [...new Set([this.current, ...near, ...this.#urls])]];
    this.#first = this.#probes.givenBefore(answering);
    [this.#cluster, this.#hasProbed] = [cluster, true];
  }

  /** The addresses that it would rather use than the current one. */
  #nearer(): string[] {
    if (this.#first.includes(this.current)) return [];
    return this.#near?.includes(this.current) === false ? [...this.#first, ...this.#near] : this.#first;
  }

  /** Goes back, in the background, to the first node of its own site that serves. */
  #tryToReturn(): void {
    if (this.#nearer().length === 0 || performance.now() < this.#nextReturnMs) return;
    this.#nextReturnMs = performance.now() + RETURN_INTERVAL_MS;
    for (const url of this.#nearer()) {
      const request = this.#request(url, { method: "GET", target: "/readyz", isEndless: true, signal: AbortSignal.timeout(RETURN_INTERVAL_MS) });
      request.on("socket", (socket) => socket.unref()).on("error", () => {});
      request.end().on("response", (response) => {
        response.destroy();
        if (response.statusCode !== 200 || clusterOf(response) !== this.#cluster || !this.#nearer().includes(url)) return;
        this.#probes.silent.delete(url);
        this.current = url;
      });
    }
  }

  #request(url: string, message: Message): http.ClientRequest {
    if (this.#isClosed) throw new Setback({ ...unsent("the client is closed"), status: 499 });
    const isSecure = url.startsWith("https:");
    const agents = this.#agents[message.isEndless ? "endless" : message.target === "/v1/batch" ? "batches" : "pooled"];
    const cluster = this.#cluster !== undefined && { [CLUSTER]: this.#cluster };
    return (isSecure ? https : http).request(url, {
      method: message.method,
      path: message.target,
      headers: { ...message.headers, ...cluster, ...(isSecure && this.#bearer) },
      agent: isSecure ? agents.secure : agents.plain,
      signal: message.signal,
    });
  }

  /**
   * One exchange whose status is good: its body as it comes, cut at each `end`, or else whole. A
   * piece that was cut off is dropped. All that goes wrong on the way is a `Setback`.
   */
  async *attempt(message: Message, silenceMs: number, end?: string): AsyncGenerator<string> {
    // The probe and the wait for a connection count too.
    const beganMs = performance.now();
    if (!message.isEndless) silenceMs = Math.min(silenceMs, this.#attemptLimitMs);
    if (!this.#hasProbed) await this.#probe(silenceMs, message.signal);
    this.#probes.check();
    this.#tryToReturn();
    const url = this.current;
    const isSecure = url.startsWith("https:");
    // So a call that outlasts this attempt is still named.
    const prefer = message.method === "POST" && { prefer: `wait=${(0.0008 * (beganMs + silenceMs - performance.now())).toFixed(3)}` };
    const request = this.#request(url, { ...message, headers: { ...prefer, ...message.headers } });

    let timer: NodeJS.Timeout | undefined;
    const allow = (ms: number) => {
      clearTimeout(timer);
      timer = setTimeout(() => {
        const late = new Error("it did not answer in time");
        // One that still waits for a connection would not say so until it got one.
        request.destroy(late).emit("error", late);
      }, ms);
    };
    const dueMs = beganMs + silenceMs;
    allow(Math.max(1, dueMs - performance.now()));
    let mayHaveLeft = false;
    const connected = () => {
      mayHaveLeft = true;
      allow(Math.max(1, dueMs - performance.now()));
    };
    request.once("socket", (socket) => {
      if (!socket.connecting) return connected();
      allow(Math.max(1, Math.min(dueMs - performance.now(), CONNECT_LIMIT_MS)));
      socket.once(isSecure ? "secureConnect" : "connect", connected);
      socket.once("secureConnect", () => {
        this.#secured++;
        socket.once("close", () => this.#secured--);
      });
    });

    try {
      const response = await new Promise<http.IncomingMessage>((resolve, reject) => {
        request.on("response", resolve).on("error", reject);
        // Given a string, Node would write the headers in its encoding too.
        request.end(Buffer.from(message.body ?? ""));
      });
      this.#cluster ??= clusterOf(response);
      const isProxied = hasPassedAProxy(response);
      if (isProxied) message.onProxy?.();
      const isGood = response.statusCode === 200 || response.statusCode === 202;
      let [unread, lastCharacter] = ["", ""];
      for await (const chunk of response.setEncoding("utf8")) {
        // The time that the reader takes is not the node's silence.
        clearTimeout(timer);
        unread += chunk;
        // What came before has been searched, but an end may straddle two chunks.
        const fresh = lastCharacter + chunk;
        lastCharacter = fresh.slice(-1);
        if (isGood && end !== undefined && fresh.includes(end)) {
          const pieces = unread.split(end);
          unread = pieces.pop()!;
          yield* pieces;
        }
        allow(silenceMs);
      }
      if ([413, 414, 431].includes(response.statusCode!) && !unread.includes('"outcome"')) throw new Setback(tooLarge(response.statusCode!));
      if (!isGood) throw new Setback(problemIn(unread, isProxied));
      if (end === undefined) yield unread;
    } catch (error) {
      message.signal?.throwIfAborted();
      const broken = mayHaveLeft ? unanswered : unsent;
      const problem = error instanceof Setback ? error.problem : broken(`${url}: ${error}`);
      this.blame(url, problem);
      throw new Setback(problem);
    } finally {
      clearTimeout(timer);
    }
  }
}
