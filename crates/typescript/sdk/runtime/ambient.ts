// The time, chance and the console, as every replica and every replay must see them.
//
// It runs before the app does, so no library can get hold of the engine's own.

import { bytes } from "./engine.ts";
import { current } from "./scene.ts";
import { Ask, ask, at, begin, log, LogLevel, seek, TIME_READ, view } from "./wire.ts";

declare global {
  /** Leaves lines for whoever traces this crank. */
  var console: Record<"debug" | "log" | "info" | "warn" | "error", (...values: unknown[]) => void>;
}

// `new Date()` asks the glue, which reads the same time from the wire.
Date.now = () => current("`Date.now()`, which is the batch's time,").nowMs;
bytes[TIME_READ] = 0;

Math.random = () => {
  current("`Math.random()`, which draws from the batch's seed,");
  const start = begin(Ask.Random);
  ask(start);
  const fraction = ((view.getUint32(start) >>> 11) * 2 ** 32 + view.getUint32(start + 4)) / 2 ** 53;
  seek(start);
  return fraction;
};

const logger = (level: LogLevel) => (...values: unknown[]) => {
  if (at !== 0) log(level, values.map(show).join(" "));
};

globalThis.console = { debug: logger(LogLevel.Debug), log: logger(LogLevel.Info), info: logger(LogLevel.Info), warn: logger(LogLevel.Warn), error: logger(LogLevel.Error) };

/** The language has no other way to tell a proxy, which freezing does not hold still. */
export const proxies = new WeakSet<object>();
const noted = <T extends object>(proxy: T) => (proxies.add(proxy), proxy);
const { revocable } = Proxy;

Proxy.revocable = (target, handler) => {
  const made = revocable(target, handler);
  noted(made.proxy);
  return made;
};
globalThis.Proxy = new Proxy(Proxy, { construct: (Plain, [target, handler]) => noted(new Plain(target, handler)) });

// The engine would ignore a locale and its options, and so give a wrong day or amount.
for (const owner of [Object, Date, Number, String, Array, Object.getPrototypeOf(Uint8Array)].map((it) => it.prototype)) {
  for (const name of Object.getOwnPropertyNames(owner).filter((name) => /locale/i.test(name))) {
    const plain = owner[name], first = name === "localeCompare" ? 1 : 0;
    owner[name] = function (this: unknown, ...given: unknown[]) {
      if (given[first] === undefined && given[first + 1] === undefined) return plain.apply(this, given);
      throw new RangeError(`actors have no locales and no time zone but UTC, so \`${name}\` takes neither a locale nor options`);
    };
  }
}

// It would count from when the app was built.
delete (globalThis as { performance?: unknown }).performance;

function show(value: unknown): string {
  if (typeof value !== "object" || value instanceof Error) return String(value);
  try {
    return JSON.stringify(value, (_, member) => (typeof member === "bigint" ? `${member}n` : member));
  } catch {
    return String(value);
  }
}
