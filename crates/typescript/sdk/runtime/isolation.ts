// The guest's half of the rule for `@isolated` methods.
//
// The kernel finds conflicts, but there are two things that it cannot see. Every crank is given the fields, so it does
// not know whether the handler has read them. And a write that leaves them as they were is never sent to it.
//
// To the kernel a task's own writes are no conflict, so two arms of a join could lose each other's updates. An isolated method
// therefore cannot write its actor while another of its awaits is open.
//
// A transaction is isolated by the kernel alone, but it too says when it first reads its fields.

import { fail } from "./blame.ts";
import { bytes } from "./engine.ts";
import { noteChanges } from "./state.ts";
import { isTransaction } from "./transaction.ts";
import { Ask, begin, tell } from "./wire.ts";

/** Whether the handler is isolated and has not read its actor yet, and whether it has. */
export let isUnread = false;
let isRead = false;

/** Whether the task is isolated by a method's mark. */
export let isMarked = false;

/** How many joins are undecided, and how many replies some code waits for. */
let openAwaits = 0;

/** Whether another delivery has written the actor since this handler first read it, or the isolated one that has called it did. */
export let isOvertaken = false;

/** Hears that from the entry that ends at this place in the wire. */
export function hearIfOvertaken(end: number): void {
  "inline";
  isOvertaken = bytes[end - 1] === 1;
}

/** Isolates the rest of the task. */
export function isolate(): void {
  "inline";
  isUnread = !isRead;
}

/** The same for a method that says so, and does not merely lack a mark. */
export function isolateAsMarked(): void {
  if (isTransaction || isMarked) return;
  noteChanges();
  isMarked = true;
  isolate();
}

/** Has the kernel watch the actor for the method of its own that the handler forwards to. */
export function watchForForward(): void {
  if (isMarked) tell(begin(Ask.Watch));
}

/** The handler is about to read its actor. */
export function noteRead(): void {
  if (!isUnread) return;
  isUnread = false;
  isRead = true;
  if (isTransaction) watch();
}

/** A change inside a field's object is unseen, so those are looked for as the first await opens and as the last one ends. */
export function beginAwait(): void {
  if (isMarked && openAwaits === 0) noteChanges();
  openAwaits++;
}

export function endAwait(): void {
  if (isMarked && openAwaits === 1) noteChanges();
  openAwaits--;
}

/** The handler writes its fields or rows. */
export function checkNoOpenAwait(): void {
  if (!isMarked || openAwaits === 0) return;
  const advice = "have the arms return values and write after the join, or remove the mark to make it a transaction";
  fail("violation", `an \`@isolated\` method cannot write its actor inside a join, or while another of its awaits is open: ${advice}`);
}

/** Reads the actor, in a way that does not count unless it throws or `noteRead` follows. */
export function peek<T>(look: () => T): T {
  const wasUnread = isUnread, wasRead = isRead, seen = look();
  isUnread = wasUnread;
  isRead = wasRead;
  return seen;
}

/** Has the kernel watch the actor, if the handler has read it. */
export function watch(): void {
  if (isRead) tell(begin(Ask.Watch));
}

/** The handler is about to change something. This ends the crank if that is a conflict. */
export function checkConflict(): void {
  "inline";
  if (isOvertaken) tell(begin(Ask.CheckConflict));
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
