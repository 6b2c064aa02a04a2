// From an exception to the failure that ends its crank. The lines of source that it came through go to the log, and not to the caller.

import { Failure, FAILURE_KINDS, type FailureKind } from "../failure.ts";
import { sourceLines } from "./engine.ts";
import { Ask, begin, ENTRY, log, LogLevel, seek, tell, writeByte, writeString } from "./wire.ts";

/** What the engine throws at a mistake in the code, and a handler seldom on purpose. */
const BUGS = ["TypeError", "RangeError", "ReferenceError", "SyntaxError", "InternalError"];
const PLACES_MAX = 4;
const MESSAGE_LENGTH_MAX = 4000;

/** Ends the crank, which leaves no writes and no sends. */
export function fail(kind: FailureKind, message: string): never {
  seek(ENTRY);
  const start = begin(Ask.Fail);
  writeByte(FAILURE_KINDS.indexOf(kind));
  writeMessage(message);
  tell(start);
  throw new Error("the host does not return from a failure");
}

export function writeMessage(message: string): void {
  writeString(message.slice(0, MESSAGE_LENGTH_MAX).toWellFormed());
}

/** A failure passed on from a callee loses its kind: that it timed out, say, says nothing about us. */
export function failWith(thrown: unknown): never {
  if (thrown instanceof Failure) fail("error", thrown.message);
  seek(ENTRY);
  log(LogLevel.Error, explain(thrown));
  fail(thrown instanceof Error && !BUGS.includes(thrown.name) ? "error" : "panic", describe(thrown));
}

/** What was thrown and where, for the app's authors. */
export function explain(thrown: unknown): string {
  const places = thrown instanceof Error ? placesIn(thrown.stack ?? "").slice(0, PLACES_MAX) : [];
  const words = describe(thrown).slice(0, MESSAGE_LENGTH_MAX);
  return places.length === 0 ? words : `${words} (at ${places.join(", from ")})`;
}

function describe(thrown: unknown): string {
  if (!(thrown instanceof Error)) return `uncaught ${String(thrown)}`;
  let words = thrown.name === "Error" ? thrown.message : `${thrown.name}: ${thrown.message}`;
  if (thrown instanceof TypeError && /is read-only|is not extensible|could not delete/.test(words)) {
    words += "; if this was part of the actor's state before an `await`, it is stale: get it from `this` again";
  }
  return words;
}

/** The engine knows only the bundled script, which it calls `app`. The SDK's own frames are left out. */
function placesIn(stack: string): string[] {
  const lines = sourceLines.split("\n");
  const places = [...stack.matchAll(/app:(\d+):(\d+)/g)].map(([, line, column]) => {
    const parts = lines[Number(line) - 1]?.split("\t").filter((part) => part !== "") ?? [];
    const part = parts.findLast((part) => parseInt(part) < Number(column)) ?? parts[0];
    return part?.slice(part.indexOf(":") + 1);
  });
  return [...new Set(places.filter((place) => place !== undefined))];
}
