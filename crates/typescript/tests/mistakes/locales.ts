// What the engine would ignore, or lacks. Each `error:` is part of what must be said of its line, and of the other lines
// nothing may be said.

import { actor, view } from "crankworks";

const own = { toLocaleString: (locale: Intl.UnicodeBCP47LocaleIdentifier) => locale };

@actor
export class Clerk {
  @view texts(): unknown[] {
    return [
      new Date().toLocaleDateString("en-US", { timeZone: "America/New_York" }), // error: no time zone but UTC
      new Date().toLocaleTimeString(undefined, { hour12: false }), // error: no locales
      (1234.5).toLocaleString("en-US", { style: "currency", currency: "USD" }), // error: `toFixed`
      new Intl.NumberFormat("en-US").format(1234.5), // error: no locales
      "i".toLocaleUpperCase("tr"), // error: no locales
      "10".localeCompare("9", "en", { numeric: true }), // error: no locales
      "a".localeCompare("b"),
      own.toLocaleString("en"),
    ];
  }
}
