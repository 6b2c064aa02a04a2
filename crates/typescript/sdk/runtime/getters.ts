// The stored members that freezing does not hold still: those behind a getter or a proxy, and those that are inherited or hidden.
//
// A field is read anew after a wait, so a change to its old object would be lost. A waiting task therefore keeps such
// members with their digests, and fails at the end of any later crank in which one has another value.

import { proxies } from "./ambient.ts";
import type { Codec } from "./codec.ts";
import { digestOf } from "./readings.ts";
import { scene } from "./scene.ts";
import { aside } from "./state.ts";
import { answerFrom, at, seek, view } from "./wire.ts";

/** A task may live for ever, and reads all of these at each crank. */
const MEMBERS_MAX = 2_000;
const UNFIT = "unfit";

interface Member {
  holder: any;
  name: string | number;
  codec: Codec;
  nowMs: number;
  digest?: string;
  /** What its getter found in the actor's fields, by their names, and what the host answered it. */
  found?: Map<string, unknown>;
}

let members: Member[] | undefined;
/** The same by their holders, one of which may be stored again and again. */
let byHolder: Map<object, Member[]> | undefined;
/** That of the member which is being read. */
let found: Map<string, unknown> | undefined;

const { propertyIsEnumerable, __lookupGetter__: getterOf } = Object.prototype as any;

/** Keeps the members that `store` encodes and that may yet change. */
export function watchGetters(store: () => void): void {
  const known = members?.length ?? 0;
  scene.onMember = note;
  store();
  scene.onMember = undefined;
  if (members === undefined) return;
  if (members.length > MEMBERS_MAX) {
    throw new TypeError(`more than ${MEMBERS_MAX} getters were put in fields before an \`await\`, such as \`${members.at(-1)!.name}\`: store plain copies of their objects`);
  }
  const added = members.slice(known);
  if (added.length > 0) aside(asFound, () => added.forEach((member) => (member.digest = look(member))));
}

export function checkGetters(): void {
  if (members === undefined) return;
  let changed: Member | undefined;
  aside(asFound, () => (changed = members!.find((member) => (look(member) ?? member.digest) !== member.digest)));
  if (changed === undefined) return;
  throw new TypeError(`\`${changed.name}\` has changed in an object that was put in a field before an \`await\`, and would not be stored: store a plain copy of that object`);
}

function note(holder: any, name: string | number, codec: Codec): void {
  if (propertyIsEnumerable.call(holder, name) ? getterOf.call(holder, name) === undefined : staysAbsent(holder, name)) return;
  const beside = (byHolder ??= new Map<object, Member[]>()).get(holder) ?? [], member = { holder, name, codec, nowMs: scene.nowMs };
  if ((members?.length ?? 0) > MEMBERS_MAX || beside.some((it) => it.name === name && it.codec === codec)) return;
  byHolder.set(holder, [...beside, member]);
  (members ??= []).push(member);
}

/** A proxy may yet give a member that it lacks, and so may a prototype that is no class's. */
function staysAbsent(holder: object, name: string | number): boolean {
  return !(name in holder) && !proxies.has(holder) && Object.hasOwn(Object.getPrototypeOf(holder) ?? Object.prototype, "constructor");
}

function asFound(name: string, value: unknown): unknown {
  if (!found!.has(name)) found!.set(name, value);
  return found!.get(name);
}

/**
 * Reads a member with the time, the fields, the rows and the chance with which it was stored, since a getter that only follows those
 * has lost no write. Nor has one that throws, as a revoked proxy does, and it has no digest.
 */
function look(member: Member): string | undefined {
  const start = at, realMs = scene.nowMs;
  let hasValue = false;
  view.setFloat64(0, (scene.nowMs = member.nowMs), true);
  answerFrom((found = member.found ?? new Map()));
  try {
    const value = member.holder[member.name];
    hasValue = true;
    return digestOf(member.codec, value);
  } catch {
    seek(start);
    return hasValue ? UNFIT : undefined;
  } finally {
    if (found.size > 0) member.found = found;
    answerFrom((found = undefined));
    view.setFloat64(0, (scene.nowMs = realMs), true);
  }
}
