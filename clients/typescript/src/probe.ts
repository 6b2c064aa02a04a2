// Asks addresses whether they answer, and for which cluster, before any request is sent to them.

import type { ClientRequest, IncomingMessage } from "node:http";
import { type Problem, Setback, unsent } from "./answer.js";

/** Every response names its cluster in this header. A node refuses a request that names another. */
export const CLUSTER = "crank-cluster";
/** A machine that is gone does not even refuse a connection. */
export const CONNECT_LIMIT_MS = 3000;
/** Once one address has answered, the others are awaited this much longer, since one may lead to the cluster that is meant. */
const STRAGGLER_LIMIT_MS = 5000;
/** The same once most of them have. */
const MINORITY_LIMIT_MS = 1000;
/** A probe outlives the request that began it, whose own limit may be too short for one. */
const PROBE_LIMIT_MS = 30_000;

export function clusterOf(response: IncomingMessage): string | undefined {
  return response.headers[CLUSTER]?.toString();
}

/** A node sends a `Connection` option with each error and batch, and proxies remove that. */
export function hasPassedAProxy(response: IncomingMessage): boolean {
  return !response.headers.connection?.includes("crank-direct");
}

/** What the addresses have said so far. */
export class Probes {
  /** The addresses that have not answered since they last failed to. */
  readonly silent = new Set<string>();
  readonly #running = new Map<string, ClientRequest>();
  readonly #clusters = new Map<string, string | undefined>();
  readonly #sites = new Map<string, string | undefined>();
  /** Each is called when there is nothing more to wait for. */
  readonly #waiting = new Set<() => void>();
  #isDecided = false;
  #failure: Problem | undefined;
  #mixed: Problem | undefined;

  constructor(
    private readonly urls: readonly string[],
    private readonly probe: (url: string) => ClientRequest,
  ) {}

  /** Throws once two addresses have named different clusters, however late the second was. */
  check(): void {
    if (this.#mixed) throw new Setback(this.#mixed);
  }

  /** Finds out, in the background, whether a silent address has come back. */
  askAgain(url: string): void {
    if (!this.#running.has(url)) void this.#ask(url, this.probe(url).on("socket", (socket) => socket.unref()));
  }

  /** The URLs that answer, and their cluster's id. Throws if none does, or if they disagree. */
  async wait(limitMs: number, signal?: AbortSignal): Promise<{ answering: string[]; cluster?: string }> {
    for (const url of this.urls) {
      if (!this.#running.has(url) && !this.#clusters.has(url)) void this.#ask(url, this.probe(url), limitMs);
    }
    if (!this.#isDecided) await this.#change(limitMs, signal);
    this.check();
    if (!this.#isDecided) {
      const silent = [...this.#running.keys()].join(", ");
      throw new Setback(silent ? unsent(`there is no answer from ${silent}`) : this.#failure!);
    }
    // One that names no cluster may be waiting to join.
    const cluster = [...this.#clusters.values()].find((it) => it !== undefined);
    return { answering: [...this.#clusters].filter((it) => it[1] === cluster).map(([url]) => url), cluster };
  }

  /** Those of them in the site of the one that was given first. All, if that names none. */
  near(urls: string[]): string[] {
    const own = this.#sites.get(this.urls.find((it) => urls.includes(it))!);
    const near = urls.filter((url) => own && this.#sites.get(url) === own);
    return near.length > 0 ? near : urls;
  }

  /** The addresses before all of these, which may be all of the client's own site. */
  givenBefore(urls: string[]): string[] {
    const first = this.urls.findIndex((it) => urls.includes(it));
    return first > 0 && this.#sites.get(this.urls[first]!) ? this.urls.slice(0, first) : [];
  }

  async #change(limitMs: number, signal?: AbortSignal): Promise<void> {
    signal?.throwIfAborted();
    await new Promise<void>((resolve) => {
      const wake = () => {
        clearTimeout(timer);
        signal?.removeEventListener("abort", wake);
        this.#waiting.delete(wake);
        // A probe that nobody waits for must not keep the process alive.
        if (this.#waiting.size === 0) this.#running.forEach((request) => request.socket?.unref());
        resolve();
      };
      const timer = setTimeout(wake, limitMs);
      signal?.addEventListener("abort", wake);
      this.#waiting.add(wake);
    });
    signal?.throwIfAborted();
  }

  /** Only a first probe has a limit, and a say in which cluster is meant. */
  async #ask(url: string, request: ClientRequest, limitMs?: number): Promise<void> {
    this.silent.add(url);
    this.#running.set(url, request);
    const giveUp = () => request.destroy(new Error("it did not answer in time"));
    const timers = [
      setTimeout(giveUp, PROBE_LIMIT_MS).unref(),
      setTimeout(() => request.socket?.connecting && giveUp(), CONNECT_LIMIT_MS).unref(),
    ];
    try {
      const response = await new Promise<IncomingMessage>((resolve, reject) => {
        request.on("response", resolve).on("error", reject).end();
      });
      response.destroy();
      // A proxy may keep `/healthz` to itself, and says 5xx if it has no node.
      if (response.statusCode! >= 500) throw new Error(`status ${response.statusCode}`);
      this.silent.delete(url);
      if (limitMs === undefined) return;
      this.#note(url, clusterOf(response));
      this.#sites.set(url, response.headers["crank-site"]?.toString());
      const waitMs = 2 * this.#clusters.size > this.urls.length ? MINORITY_LIMIT_MS : STRAGGLER_LIMIT_MS;
      setTimeout(() => this.#conclude(), Math.min(waitMs, limitMs / 2)).unref();
    } catch (error) {
      this.#failure = unsent(`${url}: ${error}`);
    } finally {
      timers.forEach(clearTimeout);
      this.#running.delete(url);
    }
    if (this.#running.size === 0) this.#conclude();
  }

  #note(url: string, cluster: string | undefined): void {
    const [other] = [...this.#clusters].find((it) => it[1] && cluster && it[1] !== cluster) ?? [];
    this.#clusters.set(url, cluster);
    if (other === undefined) return;
    const detail = `${other} and ${url} are different clusters; give addresses of one`;
    this.#mixed ??= { status: 409, code: "mixed_clusters", outcome: "refused", detail };
  }

  #conclude(): void {
    this.#isDecided = this.#clusters.size > 0;
    for (const wake of this.#waiting) wake();
  }
}
