// Isolates the arms of a `Promise.all` from each other, in an `@isolated` method.
//
// The kernel sees one task, whose own writes are no conflict. But two of its arms can each read a field or a row, wait and write it,
// and the second would then overwrite the first. An arm has no name, so they are told apart by their waits: a read belongs to the
// next wait that begins, and to the code that runs when that wait ends. Such code may not write if code with another read of the same
// place has written that since.

import { fail } from "./blame.ts";

/** When an arm last read each place, counted in the task's reads and writes. A place is a field, or a row of a table. */
type Reads = Map<string, number>;

/** An arm remembers only its latest reads, so that a long handler does not grow with every row that it passes. */
const READS_MAX = 64;

class Arms {
  private now = 0;
  /** The reads that no wait has taken yet. */
  private fresh: Reads = new Map();
  /** What the running arm had read before its wait. */
  private running: Reads = new Map();
  /** Those of them that it has not read again. All its further waits take these. */
  private inherited: Reads = new Map();
  /** By the id of the call or sleep. */
  private readonly waiting = new Map<number, Reads>();
  private lastWait: Reads | undefined;
  /** For each place, the last write by an arm that had read it before its wait, and that read. */
  private readonly written = new Map<string, { at: number; by: number }>();
  /** The object fields that the running arm could write unseen, each with a test of whether it has. */
  private readonly lent = new Map<string, () => boolean>();

  read(place: string): void {
    this.fresh.set(place, ++this.now);
  }

  readField(fields: any, name: string): void {
    this.read(name);
    const hasRival = this.waiting.size > 0 || this.written.size > 0;
    if (!hasRival || !this.running.has(name) || typeof fields[name] !== "object" || this.lent.has(name)) return;
    const before = spell(fields[name]);
    this.lent.set(name, () => spell(fields[name]) !== before);
  }

  /** A place that the running arm had read before its wait, and that another arm has written since. */
  stalePlace(): string | undefined {
    for (const [seen, read] of this.running) {
      const last = this.written.get(seen);
      if (last !== undefined && last.at > read && last.by !== read) return seen;
    }
    return undefined;
  }

  /** Ends the crank if the running arm may not write. */
  checkWrite(): void {
    const stale = this.stalePlace();
    if (stale === undefined) return;
    fail("conflict", `conflict: two arms of this isolated method each read \`${stale}\`, waited and wrote; await them in turn`);
  }

  write(place: string): void {
    this.checkWrite();
    this.read(place);
    const by = this.running.get(place);
    if (by !== undefined && this.waiting.size > 0) this.written.set(place, { at: this.now, by });
  }

  beginWait(call: number): void {
    this.findHiddenWrites();
    for (const place of this.fresh.keys()) this.inherited.delete(place);
    this.waiting.set(call, (this.lastWait = new Map([...this.inherited, ...this.fresh].slice(-READS_MAX))));
    this.fresh.clear();
  }

  endWait(call: number): void {
    this.running = this.waiting.get(call) ?? new Map();
    this.inherited = new Map(this.running);
    this.waiting.delete(call);
  }

  endCrank(): void {
    this.findHiddenWrites();
    // A sleep begins where it is written, which may be before the read.
    this.fresh.forEach((read, place) => this.lastWait?.set(place, read));
    this.fresh.clear();
    this.lastWait = undefined;
  }

  private findHiddenWrites(): void {
    this.lent.forEach((isWritten, name) => isWritten() && this.write(name));
    this.lent.clear();
  }
}

/** Nothing unless the task is marked as isolated. */
export let arms: Arms | undefined;

export function isolateArms(): void {
  arms ??= new Arms();
}

/** A text that differs for any two values of one type. */
export function spell(value: unknown): string {
  return JSON.stringify(value, (_name, it) => (typeof it === "bigint" ? `${it}` : it instanceof Map || it instanceof Set ? [...it] : it));
}
