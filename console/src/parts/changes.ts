// What a delivery changed, field by field.

import type { Delivery, Json } from "../api/answers";
import { key, plain, spell } from "../words";

/** A value that was not there is undefined. */
export interface Change {
  field: string;
  before?: Json;
  after?: Json;
}

export function changesOf({ state, writes }: Delivery): Change[] {
  return [
    ...between("", state.before ?? undefined, state.after ?? undefined),
    ...writes.flatMap(({ actor, map, key, before, after }) => {
      const row = map ? `${plain(map)}[${spell(key)}]` : "";
      const changes = between(row, before ?? undefined, after ?? undefined);
      return changes.map((it) => (actor ? { ...it, field: `${plain(actor)} ${it.field}` } : it));
    }),
  ];
}

function between(field: string, before?: Json, after?: Json): Change[] {
  const isSame = (before === undefined) === (after === undefined) && spell(before) === spell(after);
  if (isSame) return [];
  if (!isRecord(before) || !isRecord(after)) return [{ field: field || "state", before, after }];
  const [old, now] = [before, after].map((record) => new Map(Object.entries(record)));
  return [...new Set([...old.keys(), ...now.keys()])].flatMap((name) =>
    between(field ? `${field}.${key(name)}` : key(name), old.get(name), now.get(name)),
  );
}

const isRecord = (value?: Json): value is Record<string, Json> =>
  typeof value === "object" && value !== null && !Array.isArray(value);

/** By how much an integer moved. */
export function difference({ before, after }: Change): string | null {
  const isExact = (value?: Json) => typeof value === "bigint" || Number.isSafeInteger(value);
  if (!isExact(before) || !isExact(after)) return null;
  const moved = BigInt(after as number) - BigInt(before as number);
  return moved < 0 ? `−${-moved}` : `+${moved}`;
}

/** All of a delivery's changes, in a few words. */
export function gist(delivery: Delivery): string {
  const tell = (change: Change) => {
    const field = change.field.replace(/\[.{12,}\]/, "[…]");
    if (change.before === undefined && field === "state") return "created";
    if (change.before === undefined) return `${field} added`;
    if (change.after === undefined) return `${field} removed`;
    return `${field} ${difference(change) ?? `→ ${spell(change.after).slice(0, 40)}`}`;
  };
  return changesOf(delivery).slice(0, 6).map(tell).join(", ");
}
