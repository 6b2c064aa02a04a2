// Keeps the arms of a `Promise.all` from losing each other's updates, in an `@isolated` method.
//
// The kernel sees one task, whose own writes are no conflict. So the SDK has a rule of its own. An arm may not *overwrite* a place
// that it has read, and that another arm has written since. To overwrite is to write without having looked since the last wait, as
// `cash = old + 100` does and `cash += 100` does not. A place is a row or a field.
//
// A change inside a field's object writes that field, but never overwrites it. Only a proxy could tell `=` from `+=` there, and
// an arm must have the object itself, or `indexOf` and `===` would go wrong.
//
// An arm has no name, so it is known by its waits. What is written while one of them lasts is another arm's doing.

import { fail } from "./blame.ts";

/** The code between two waits. */
interface Stretch {
  reads: Set<string> | undefined;
  /** The count of writes as the wait after it began, and as that ended. */
  began: number;
  ended: number;
  earlier: Stretch | undefined;
}

// What is remembered has bounds, so that a long handler does not grow with every row that it passes.
const READS_MAX = 64;
const STRETCHES_MAX = 16;
const WRITES_MAX = 1024;
const MEMBERS_MAX = 256;

class Arms {
  private openJoins = 0;
  private writes = 0;
  /** What the running arm has read since its last wait, and what came before that. */
  private reads: Set<string> | undefined;
  private earlier: Stretch | undefined;
  /** By the id of the call or sleep. */
  private readonly waiting = new Map<number, Stretch>();
  /** The count at each place's last write. */
  private readonly written = new Map<string, number>();
  /** The objects that arms could change unseen in this crank, by field. `at` is the count that such a change gets. */
  private readonly lent = new Map<string, { before: unknown[]; at: number }>();

  read(place: string): void {
    (this.reads ??= new Set()).add(place);
  }

  readRow(table: string, key: unknown): void {
    if (this.reads === undefined || this.reads.size < READS_MAX) this.read(`${table}[${key}]`);
  }

  write(place: string): void {
    if (this.openJoins > 0) this.checkOverwrite(place);
    this.note(place);
  }

  writeRow(table: string, key: unknown): void {
    if (this.openJoins === 0 && this.written.size >= READS_MAX) return;
    // Beyond the bound, it may have looked without that being noted.
    if ((this.reads?.size ?? 0) < READS_MAX) this.write(`${table}[${key}]`);
    else this.note(`${table}[${key}]`);
  }

  /** Notes that the running arm has a field's value in hand, and returns it. */
  lend(field: string, value: unknown): unknown {
    this.read(field);
    // Any arm of this crank may make the change, so it counts as made before their next waits.
    if (this.openJoins > 0 && isObject(value) && !this.lent.has(field)) this.lent.set(field, { before: contentsOf(value), at: ++this.writes });
    return value;
  }

  beginWait(call: number): void {
    const { reads, earlier, writes } = this;
    if (reads === undefined && earlier === undefined) return;
    // Many calls that are made at once share what is kept.
    const last = this.waiting.get(call - 1);
    const isSame = reads === undefined && last?.reads === undefined && last?.earlier === earlier && last?.began === writes;
    this.waiting.set(call, isSame ? last! : { reads, began: writes, ended: writes, earlier });
    this.reads = undefined;
  }

  endWait(call: number): void {
    const stretch = this.waiting.get(call);
    this.waiting.delete(call);
    if (this.openJoins === 0) return this.forget();
    let oldest = (this.earlier = stretch && { ...stretch, ended: this.writes });
    for (let count = 1; count < STRETCHES_MAX; count++) oldest = oldest?.earlier;
    if (oldest !== undefined) oldest.earlier = undefined;
  }

  endCrank(): void {
    this.endLoans();
    this.reads = undefined;
  }

  watchJoin(join: Promise<unknown>): Promise<unknown> {
    this.openJoins++;
    return join.finally(() => --this.openJoins === 0 && this.forget());
  }

  /** Outside a join, all writes are the handler's own. */
  private forget(): void {
    this.earlier = undefined;
    this.written.clear();
  }

  private note(place: string, at = ++this.writes): void {
    if (this.written.size < WRITES_MAX || this.written.has(place)) this.written.set(place, at);
  }

  private endLoans(): void {
    if (this.lent.size === 0) return;
    for (const [field, { before, at }] of this.lent) {
      if (at < (this.written.get(field) ?? 0)) continue;
      const now = contentsOf(before[0]);
      if (now.length !== before.length || now.some((it, nth) => !Object.is(it, before[nth]))) this.note(field, at);
    }
    this.lent.clear();
  }

  /** Whether another arm has written a place since the running one read it. */
  private isStale(place: string): boolean {
    const at = this.written.get(place) ?? 0;
    let isOthers = false;
    for (let stretch = this.earlier; stretch !== undefined; stretch = stretch.earlier) {
      isOthers ||= stretch.began < at && at <= stretch.ended;
      if (isOthers && stretch.reads?.has(place)) return true;
    }
    return false;
  }

  private checkOverwrite(place: string): void {
    if (this.reads?.has(place) || !this.isStale(place)) return;
    const advice = "await them in turn, or change the value in place, as with `+=`";
    fail("conflict", `conflict: an arm of this isolated method read \`${place}\`, and would overwrite what another has written since; ${advice}`);
  }
}

function isObject(value: unknown): value is Record<string, unknown> {
  return typeof value === "object" && value !== null && !ArrayBuffer.isView(value);
}

/** A value, and then the names and values of its first members, at any depth. */
function contentsOf(value: unknown): unknown[] {
  const contents = [value];
  for (let nth = 0; nth < contents.length; nth += 2) {
    const holder = contents[nth];
    if (!isObject(holder)) continue;
    for (const name in holder) if (contents.push(name, holder[name]) > 2 * MEMBERS_MAX) return contents;
  }
  return contents;
}

/** Nothing unless the task is marked as isolated. */
export let arms: Arms | undefined;

export function isolateArms(): void {
  arms ??= new Arms();
}

for (const name of ["all", "allSettled"] as const) {
  const join: (items: Iterable<unknown>) => Promise<unknown> = Promise[name];
  Promise[name] = function (this: PromiseConstructor, items: Iterable<unknown>): any {
    const joined = join.call(this, items);
    return arms === undefined ? joined : arms.watchJoin(joined);
  };
}
