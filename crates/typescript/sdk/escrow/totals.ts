// What the whole actor owns. The kernel adds up its parts.

import { Ask, ask, begin, readBigVarint, readByte, readString, readVarint, seek, writeString, writeVarint } from "../runtime/wire.ts";

export function total(asset: string): bigint {
  const start = begin(Ask.Total);
  writeString(asset);
  ask(start);
  const amount = readBigVarint();
  seek(start);
  return amount;
}

export function totals(): { amounts: Record<string, bigint>; holds: bigint } {
  const amounts: [string, bigint][] = [];
  for (;;) {
    const start = begin(Ask.Totals);
    writeVarint(amounts.length);
    ask(start);
    const holds = readBigVarint(), more = readByte() === 1;
    for (let left = readVarint(); left > 0; left--) amounts.push([readString(), readBigVarint()]);
    seek(start);
    if (!more) return { amounts: Object.fromEntries(amounts), holds };
  }
}
