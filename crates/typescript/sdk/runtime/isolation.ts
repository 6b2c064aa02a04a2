// The guest's half of the rule for `@isolated` methods.
//
// The kernel finds conflicts, but there are two things that it cannot see. Every crank is given the fields, so it does
// not know whether the handler has read them. And a write that leaves them as they were is never sent to it.

import { Ask, ask, begin, readByte, seek, tell } from "./wire.ts";

const enum Stage {
  Overlapping,
  Unread,
  Read,
}

let stage = Stage.Overlapping;

/** Whether another delivery has written the actor since this handler, which is isolated, first read it. */
export let isOvertaken = false;

/** Whether the handler may be under its caller's watch, and so be overtaken without having heard of it. */
let mayHaveCallersWatch = false;

/** The handler was called by its own actor. */
export function noteOwnCaller(): void {
  mayHaveCallersWatch = true;
}

/** The handler is about to take an object out of the fields. Unless it has heard how it stands, that counts as a write. */
export function checkShare(): void {
  if (mayHaveCallersWatch) checkConflict();
}

/** Isolates the rest of the task. */
export function isolate(): void {
  if (stage === Stage.Overlapping) stage = Stage.Unread;
}

/** The handler is about to read its actor. */
export function noteRead(): void {
  if (stage === Stage.Unread) stage = Stage.Read;
}

/** Has the kernel watch the actor as a wait begins, and hears what it has seen as the wait ends. */
export function watch(): void {
  if (stage !== Stage.Read) return;
  const start = begin(Ask.Watch);
  ask(start);
  isOvertaken = readByte() === 1;
  mayHaveCallersWatch = false;
  seek(start);
}

/** The handler is about to change something. This ends the crank if that is a conflict. */
export function checkConflict(): void {
  if (isOvertaken || mayHaveCallersWatch) tell(begin(Ask.CheckConflict));
}

const refuse = () => (checkConflict(), false);
const GUARD: ProxyHandler<object> = { set: refuse, defineProperty: refuse, deleteProperty: refuse };

/** A field's value, for a handler that is overtaken. Any write into it is a conflict, even of the value that is there. */
export function guarded(value: unknown): unknown {
  if (typeof value !== "object" || value === null) return value;
  const copy: any = Array.isArray(value) ? [] : {};
  for (const [name, member] of Object.entries(value)) copy[name] = guarded(member);
  return new Proxy(copy, GUARD);
}
