// An HTTP request to the world outside.

import { Call, milliseconds, registerUndo } from "./call.ts";
import { Failure, type FailureKind } from "./failure.ts";
import { hidesData } from "./runtime/checks.ts";
import { ANYTHING, writeValue } from "./runtime/codec.ts";
import { parseExactly } from "./runtime/json.ts";
import { awaitReply, listen, newWaiter } from "./runtime/task.ts";
import { requireWorkflow } from "./runtime/transaction.ts";
import { Ask, begin } from "./runtime/wire.ts";
import { Secret } from "./secret.ts";

/** All of a request but its URL. Like all that an actor does, it can be read from the history. */
export interface FetchOptions {
  /** By default `POST` if there is a body, and otherwise `GET`. */
  method?: "GET" | "HEAD" | "POST" | "PUT" | "PATCH" | "DELETE";
  /** A list is joined, as in `["Bearer ", secret("pay")]`. */
  headers?: Record<string, string | Secret | readonly (string | Secret)[]>;
  body?: string;
  /** A body to be sent as JSON. A `bigint` in it is written as a number, with every digit, and bytes as a list. A `Map`, a `Set` or `NaN` throws. */
  json?: unknown;
  /** How long to keep trying: 30 seconds by default, and at most ten minutes. */
  timeoutMs?: number;
  /**
   * The method of this actor that takes this request back, should this handler or one of its callers fail. It
   * usually makes the opposite request, and is called only if this one may have been carried out.
   */
  undoBy?: Call<unknown>;
  /** It is now `undoBy`. */
  undo?: never;
}

/** What a server outside said. A redirect is not followed. */
export class FetchResponse {
  constructor(readonly status: number, private readonly headers: [string, string][], readonly text: string) {}

  /** Whether the status is from 200 to 299. */
  get ok(): boolean {
    return this.status >= 200 && this.status < 300;
  }

  /** The first header of that name. */
  header(name: string): string | undefined {
    return this.headers.find(([known]) => known === name.toLowerCase())?.[1];
  }

  /** The body, read as JSON, which nothing checks against `T`. An integer that a `number` would round is a `bigint`. */
  json<T = unknown>(): T {
    return parseExactly(this.text);
  }
}

export function fetch(url: string, options: FetchOptions): Promise<FetchResponse> {
  requireWorkflow("fetch");
  const headers = Object.entries(options.headers ?? {});
  let body = options.body;
  if (options.json !== undefined) {
    if (body !== undefined) throw new TypeError("a request has either `body` or `json`");
    if (!headers.some(([name]) => name.toLowerCase() === "content-type")) headers.push(["content-type", "application/json"]);
    body = stringify(options.json);
  }
  const request = {
    method: options.method ?? (body === undefined ? "GET" : "POST"),
    url,
    headers: headers.filter(([, value]) => typeof value === "string"),
    secret_headers: headers.filter(([, value]) => typeof value !== "string").map(([name, value]) => [name, [value].flat().map(Secret.partOf)]),
    body: body ?? "",
    timeout_ms: options.timeoutMs === undefined ? null : BigInt(milliseconds(options.timeoutMs)),
  };
  const start = begin(Ask.Fetch);
  writeValue(ANYTHING, request, "request");
  const waiter = newWaiter(ANYTHING, true), reply = awaitReply(start, waiter);
  if (options.undoBy !== undefined) registerUndo(Ask.AttachUndo, options.undoBy);
  listen(waiter);
  return reply.then(({ response, failure }) => {
    if (failure !== undefined) throw new Failure(failure.message, failure.kind.toLowerCase() as FailureKind);
    return new FetchResponse(response.status, response.headers, response.body);
  });
}

/** `JSON.stringify`, which would throw at a `bigint`, and say nothing of what it loses. */
function stringify(given: any): string {
  if (given instanceof Date && Number.isNaN(given.getTime())) throw new TypeError("JSON cannot hold an invalid date");
  const value = typeof given !== "bigint" && typeof given?.toJSON === "function" ? given.toJSON() : given;
  if (typeof value === "bigint") return value.toString();
  if (typeof value === "number" && !Number.isFinite(value)) throw new TypeError(`JSON cannot hold ${value}: give \`null\` or a string`);
  if (typeof value !== "object" || value === null) return JSON.stringify(value) ?? "null";
  if (Array.isArray(value) || (ArrayBuffer.isView(value) && "length" in value)) return `[${Array.from(value as unknown[], stringify)}]`;
  const members = Object.entries(value).filter(([, member]) => member !== undefined);
  const isBuiltIn = Object.prototype.toString.call(value) !== "[object Object]";
  if (value instanceof Promise || value instanceof Call) throw new TypeError("JSON cannot hold a promise or a call: await it first");
  const isCollection = value instanceof Map || value instanceof Set;
  if (isCollection || (!isBuiltIn && hidesData(value)) || (members.length === 0 && (isBuiltIn || Symbol.iterator in value))) {
    throw new TypeError("JSON would lose what this object holds: give a plain object or an array, as `Object.fromEntries(map)` or `[...set]` is");
  }
  return `{${members.map(([name, member]) => `${JSON.stringify(name)}:${stringify(member)}`)}}`;
}
