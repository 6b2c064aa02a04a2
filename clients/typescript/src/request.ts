// What a client may ask of an actor, and how that is written alone and as a line of a batch.

import { randomUUID } from "node:crypto";
import { stringify } from "./json.js";
import type { Message } from "./nodes.js";

/** A call, which takes effect at most once for each key. */
export interface Call {
  type: string;
  id: string;
  method: string;
  args?: unknown;
  /**
   * By default, a new UUIDv7 each time that the call is given to the client. One that you give may
   * have been sent before, so most refusals then leave the call's outcome `unknown`.
   */
  key?: string;
}

/** A read of a view: linearizable, unless `minBatch` lets any replica that far on answer. */
export interface Read {
  type: string;
  id: string;
  view: string;
  args?: unknown;
  // Gains an answer from any replica, even one without a majority. Off because the read is then not
  // linearizable. Turn it on when an older state will do. No gain was measured, and there is no
  // journal entry.
  minBatch?: number;
}

/** A request whose key, if it is to have one, is settled for all its attempts. */
export type Keyed = Sent & ((Call & { key: string }) | (Read & { key?: undefined }));

/** All that decides what a refusal says of a request. */
export interface Sent {
  key?: string;
  /** Whether attempts that this client cannot know of may have been made under the key. */
  mayHaveOthers?: boolean;
}

/** A UUIDv7. It carries its age, so once it is forgotten it is refused, never applied again. */
export function newKey(): string {
  const time = Date.now().toString(16).padStart(12, "0");
  return `${time.slice(0, 8)}-${time.slice(8)}-7${randomUUID().slice(15)}`;
}

export function keyed(request: Call | Read): Keyed {
  if ("view" in request) return { ...request, key: undefined, mayHaveOthers: false };
  const key = request.key ?? newKey();
  // A header would not carry these as they are, and a key that changes is another key.
  if (/^$|^ | $|[\p{Cc}\p{Cs}]/u.test(key)) {
    throw new TypeError("a key must be printable text with no space at either end");
  }
  return { ...request, key, mayHaveOthers: key === request.key };
}

/** `args` is the request's argument as JSON. */
export function asMessage(request: Keyed, args: string, headers: Record<string, string> = {}): Message {
  const { type, id } = request;
  if ("view" in request) {
    const wanted = { args: request.args === undefined ? undefined : args, min_batch: request.minBatch };
    return { method: "GET", target: path("actors", type, id, request.view) + query(wanted) };
  }
  // A node takes the quotes off a header, so a key that has its own needs another pair.
  const text = request.key.startsWith('"') ? JSON.stringify(request.key) : request.key;
  // Node writes each character of a header as one byte.
  const key = Buffer.from(text).toString("latin1");
  return {
    method: "POST",
    target: path("actors", type, id, request.method),
    headers: { ...headers, "idempotency-key": key, "content-type": "application/json" },
    body: args,
  };
}

export function asLine(request: Keyed, args = stringify(request.args)): string {
  const { type, id } = request;
  const action =
    "view" in request
      ? { view: request.view, min_batch: request.minBatch }
      : { method: request.method, key: request.key };
  return `${stringify({ type, id, ...action }).slice(0, -1)},"args":${args}}\n`;
}

export function path(...segments: string[]): string {
  // An id of ".." must not be taken for a step up.
  return "/v1/" + segments.map((it) => encodeURIComponent(it).replaceAll(".", "%2E")).join("/");
}

export function query(parameters: Record<string, string | number | boolean | undefined>): string {
  const pairs = Object.entries(parameters).flatMap(([name, value]) =>
    value === undefined ? [] : `${name}=${encodeURIComponent(value)}`,
  );
  return pairs.length > 0 ? "?" + pairs.join("&") : "";
}
