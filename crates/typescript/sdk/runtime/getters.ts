// The stored members that freezing does not hold still: those behind a getter or a proxy, and those that are inherited or hidden.
//
// A field is read anew after a wait, so a change to its old object would be lost. A waiting task therefore keeps such
// members with their digests, and fails at the end of any later crank in which one has another value.

import { proxies } from "./ambient.ts";
import type { Codec } from "./codec.ts";
import { digestOf } from "./readings.ts";
import { scene } from "./scene.ts";
import { at, seek, view } from "./wire.ts";

/** A task may live for ever, and reads all of these at each crank. */
const MEMBERS_MAX = 2_000;
const UNREADABLE = "unreadable";

interface Member {
  holder: any;
  name: string | number;
  codec: Codec;
  nowMs: number;
  digest?: string;
}

let members: Member[] | undefined;
/** The same by their holders, one of which may be stored again and again. */
let byHolder: Map<object, Member[]> | undefined;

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
  for (const member of members.slice(known)) member.digest = look(member);
}

export function checkGetters(): void {
  const changed = members?.find((member) => look(member) !== member.digest);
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

/** Reads a member at the time at which it was stored, since a getter that only follows the clock has lost no write. */
function look({ holder, name, codec, nowMs }: Member): string {
  const start = at, realMs = scene.nowMs;
  view.setFloat64(0, (scene.nowMs = nowMs), true);
  try {
    return digestOf(codec, holder[name]);
  } catch {
    seek(start);
    return UNREADABLE;
  } finally {
    view.setFloat64(0, (scene.nowMs = realMs), true);
  }
}
