// Runs an app's own tests in the simulator, over many seeds. `docs/guide/testing.md` in the repository is the guide.

/**
 * Declares a test. It runs once for each seed, against a new cluster that has the app deployed. If it throws,
 * it fails with that seed and the story of its run.
 */
export function simulate(name: string, test: (cluster: Cluster) => Promise<void>, options?: Options): void;

export interface Options {
  /** How many seeds to run, unless `crank test` is told otherwise. 100 by default. */
  seeds?: number;
  /** Lets a seed pass although it leaves dead letters or stalled tasks. */
  allowIncidents?: boolean;
  /** The apps that each seed begins with, in place of the project's own. A path is as for `deploy`. */
  apps?: string[];
}

/**
 * A simulated cluster. Its time stands still except while the test awaits it, and a test must await nothing else.
 *
 * A path is `type/id/name`, as in a URL. Values are as in JSON: an integer is a `number`, or a `bigint` if a number
 * would round it. An argument may have either.
 */
export interface Cluster {
  /** Calls a method, which takes effect exactly once. Calls that are under way together race. Rejects with a `Failure`. */
  call<T = any>(path: string, argument?: unknown): Promise<T>;
  /** Starts a call whose answer does not matter. */
  send(path: string, argument?: unknown): void;
  /** Cancels a call, and says whether it has ended as cancelled. If not, it was too late. */
  cancel(call: Promise<unknown>): Promise<boolean>;
  /**
   * Installs or upgrades an app, while any calls go on. The path leads from the project to a project's folder, in either
   * language, or to a `.wasm` file. "." is the project itself. To roll back, deploy the version before. Rejects with a `Failure`.
   */
  deploy(path: string): Promise<void>;
  /** All that actors have emitted so far, oldest first. */
  events(): Promise<Event[]>;
  /** Those of them that are in the feed of the actor `type/id`. */
  feed(actor: string): Promise<Event[]>;
  /** Reads a view, while any calls go on. */
  read<T = any>(path: string, argument?: unknown): Promise<T>;
  /** Makes the calls and reads that follow as this principal, whom actors see in `ctx.caller`. */
  signIn(principal: string): void;
  /**
   * Plays every server that actors call with `ctx.fetch`. It is asked once for each call, however often that is sent,
   * like a server that honours idempotency keys.
   */
  serve(server: (request: Request) => Response): void;
  /** Lets simulated time pass, faults and all. */
  sleep(milliseconds: number): Promise<void>;
  /**
   * Waits for every call's answer, ends the faults, and waits for every message to be delivered. That takes a few
   * simulated seconds, and does not wait for timers that are due later. The next call brings the faults back.
   */
  settle(): Promise<void>;
  /** An integer from `least` to `most`. A seed repeats its run only if the test draws from nothing else. */
  between(least: number, most: number): number;
  /** One of the items. */
  pick<T>(items: readonly T[]): T;
}

/** What an actor has emitted. */
export interface Event {
  /** That actor, as `type/id`. */
  actor: string;
  topic: string;
  data: any;
  time_ms: number;
}

/** What an actor asks of a server. */
export interface Request {
  method: string;
  url: string;
  headers: [string, string][];
  body: string;
}

/** An answer, of 200 by default. Or the request never gets there, or it does and its answer is lost. */
export type Response = { status?: number; json?: unknown; text?: string } | "unreachable" | "lost";

/** Why a call has no result. */
export class Failure extends Error {
  outcome: "refused" | "failed" | "stalled";
}

/** Node's `assert/strict`, typed here so that a project needs no package. */
export const assert: {
  ok(value: unknown, message?: string): void;
  equal(actual: unknown, expected: unknown, message?: string): void;
  deepEqual(actual: unknown, expected: unknown, message?: string): void;
  rejects(promise: Promise<unknown>, expected?: RegExp | object): Promise<void>;
};
