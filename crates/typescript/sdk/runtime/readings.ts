// What a handler has read of its actor, so that it cannot write over a change that it has not seen.
//
// Other deliveries run while a task waits. A value that it read before then is stale, and no type says so. So a digest
// of each field and row that it has read is kept with the task, and is compared before that field or row is written.

import { type Codec, writeValue } from "./codec.ts";
import { digest } from "./engine.ts";
import { at, begin, seek } from "./wire.ts";

/** The digest of a field or a row that has no value. */
export const ABSENT = -1;

export function digestOf(codec: Codec, value: unknown): number {
  if (value === undefined) return ABSENT;
  const start = begin();
  writeValue(codec, value, "state");
  const result = digest(start, at - start);
  seek(start);
  return result;
}

export class Readings<Place> {
  /** By name, oldest first. One that was read or written in this crank has no digest yet. */
  private all: Map<string, { place: Place; digest?: number }> | undefined;

  /** `look` gives the digest of what is in a place now. */
  constructor(
    private readonly look: (place: Place) => number,
    private readonly countMax = Infinity,
  ) {}

  note(name: string, place: Place): void {
    const all = (this.all ??= new Map());
    if (!all.delete(name) && all.size >= this.countMax) all.delete(all.keys().next().value);
    all.set(name, { place });
  }

  /** Throws if the handler last read this before it waited, and another has changed it since. Nothing is lost if both remove it. */
  checkWrite(name: string, isRemoval: boolean): void {
    const reading = this.all?.get(name);
    if (reading?.digest === undefined) return;
    const now = this.look(reading.place);
    if (now !== reading.digest && !(isRemoval && now === ABSENT)) {
      throw new TypeError(
        `\`${name}\` was read before an \`await\`, and another delivery has changed it since: read it again before you write it`,
      );
    }
    reading.digest = undefined;
  }

  /** Takes the digests, as the handler starts to wait. */
  seal(): void {
    this.all?.forEach((reading) => (reading.digest ??= this.look(reading.place)));
  }

  forget(): void {
    this.all = undefined;
  }
}
