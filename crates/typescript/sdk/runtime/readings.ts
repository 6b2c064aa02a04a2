// What a handler has read of its actor, so that it cannot write over a change that it has not seen.
//
// Other deliveries run while a task waits. A value that it read before then is stale, and no type says so. So a digest
// of each field and row that it has read is kept with the task, and is compared before that field or row is written.

import { type Codec, writeValue } from "./codec.ts";
import { digest } from "./engine.ts";
import { at, begin, seek } from "./wire.ts";

/** The digest of a field or a row that has no value. */
export const ABSENT = "";

export function digestOf(codec: Codec, value: unknown): string {
  if (value === undefined) return ABSENT;
  const start = begin();
  writeValue(codec, value, "state");
  const result = digest(start, at - start);
  seek(start);
  return result;
}

let isNoting = true;

/** Runs work of the runtime's own. It may call the app's getters, and the handler has not seen what those read. */
export function unnoted(work: () => void): void {
  isNoting = false;
  try {
    work();
  } finally {
    isNoting = true;
  }
}

function stale(name: string): TypeError {
  return new TypeError(`\`${name}\` was read before an \`await\`, and another delivery has changed it since: read it again before you write it`);
}

export class FieldReadings {
  /** One that was read or written in this crank has no digest yet. */
  private all: Map<string, string | undefined> | undefined = undefined;

  /** `look` gives the digest of what is in a field now. */
  constructor(private readonly look: (name: string) => string) {}

  note(name: string): void {
    if (isNoting) (this.all ??= new Map()).set(name, undefined);
  }

  /** Throws if the handler last read this before it waited, and another has changed it since. Nothing is lost if both remove it. */
  checkWrite(name: string, isRemoval: boolean): void {
    const read = this.all?.get(name);
    if (read === undefined) return;
    const now = this.look(name);
    if (now !== read && !(isRemoval && now === ABSENT)) throw stale(name);
    this.note(name);
  }

  /** Takes the digests, as the handler starts to wait. */
  seal(): void {
    this.all?.forEach((read, name, all) => all.set(name, read ?? this.look(name)));
  }

  forget(): void {
    this.all = undefined;
  }
}

/** What the readings of rows may add to a task, which may live for ever, and what each weighs besides its name. */
const ROWS_BYTES_MAX = 768 << 10;
const ROW_BYTES = 152;

/** Gives the digest of what is in a row now. */
type Look = () => string;

/** The same for rows. Their names begin with that of their table and a bracket. */
export class RowReadings {
  /** Those from earlier cranks, oldest first. */
  private earlier: Map<string, string> | undefined = undefined;
  /** Those from this crank. A row that was then written has yet to be looked at. */
  private fresh: Map<string, string | Look> | undefined = undefined;
  private bytes = 0;
  /** The tables with rows that found no room, and whether any of those rows existed. The second are from this crank. */
  private forgotten: Map<string, boolean> | undefined = undefined;
  private justForgotten: Map<string, boolean> | undefined = undefined;

  /** If it guards only the latest rows, one that has found no room may be written freely. */
  constructor(private readonly guards: "all" | "latest" = "all") {}

  has(name: string): boolean {
    return !!(this.fresh?.has(name) || this.earlier?.has(name));
  }

  note(name: string, read: string | Look): void {
    if (!isNoting) return;
    const fresh = (this.fresh ??= new Map());
    if (!fresh.has(name) && !this.earlier?.delete(name)) this.bytes += ROW_BYTES + name.length;
    fresh.set(name, read);
    while (this.bytes > ROWS_BYTES_MAX) {
      if (this.earlier?.size) this.dropOldest(this.earlier, (this.forgotten ??= new Map()));
      else this.dropOldest(fresh, (this.justForgotten ??= new Map()));
    }
  }

  /** Also throws if the row may be one that was forgotten, unless it is certainly as it was then. */
  checkWrite(name: string, isRemoval: boolean, look: Look): void {
    if (!this.fresh?.has(name)) {
      const read = this.earlier?.get(name), hadRows = this.forgotten?.get(tableOf(name));
      if (read === undefined && hadRows === undefined) return;
      const now = look();
      if (read === undefined) {
        if (now === ABSENT && (isRemoval || !hadRows)) return;
        throw new TypeError(`too many rows were read before an \`await\` to tell whether \`${name}\` was one: \`get\` it just before you write it`);
      }
      if (now !== read && !(isRemoval && now === ABSENT)) throw stale(name);
    }
    this.note(name, look);
  }

  seal(): void {
    this.fresh?.forEach((read, name) => (this.earlier ??= new Map()).set(name, typeof read === "string" ? read : read()));
    this.justForgotten?.forEach((hadRows, table) => (this.forgotten ??= new Map()).set(table, hadRows || this.forgotten.get(table)));
    this.fresh = this.justForgotten = undefined;
  }

  forget(): void {
    this.earlier = this.fresh = this.forgotten = this.justForgotten = undefined;
    this.bytes = 0;
  }

  private dropOldest(readings: Map<string, string | Look>, tables: Map<string, boolean>): void {
    const [name, read] = readings.entries().next().value!, table = tableOf(name);
    readings.delete(name);
    this.bytes -= ROW_BYTES + name.length;
    if (this.guards === "all") tables.set(table, tables.get(table) || (typeof read === "string" ? read : read()) !== ABSENT);
  }
}

function tableOf(name: string): string {
  return name.slice(0, name.indexOf("["));
}
