# Leads about apps, the SDKs and the engine

**No bug.** Independent checks left these leads. Those that were bugs have files of their own.

| Lead | Verdict |
|---|---|
| `new Date()` in a migration gives 1970 | [migration-sees-1970](migration-sees-1970.md) |
| `Date.parse` takes a month of 00 | [ts-month-zero-is-a-date](ts-month-zero-is-a-date.md) |
| `emitTo` reaches another app's feed | [other-app-writes-into-feed](other-app-writes-into-feed.md) |
| A tuple key can be narrowed | It is a case of [key-struct-changes-unchecked](key-struct-changes-unchecked.md), and of its test |
| A row in `keep_on_failure` registers an undo | [kept-row-sends-undo](kept-row-sends-undo.md) |
| A retired method counts as a retired map | [retired-method-frees-new-map](retired-method-frees-new-map.md) |
| The Rust twins of two bugs were not run | [rust-twins](rust-twins.md) |
| A migration cannot use a `Default` with rows | [migration-refuses-first-rows](migration-refuses-first-rows.md) |
| Members vanish from an `unknown` | [ts-unknown-loses-unlisted-members](ts-unknown-loses-unlisted-members.md) |
| `crank test` passes without running | [test-passes-without-running](test-passes-without-running.md) |
| A view gets 422 for `migration_failed`, and a call gets 503 | No bug. The guide lists both. A call is refused so that its key stays unused and it can be repeated. A view has no key, and has run and failed |
| A pooled actor's sleeps and timeouts wait while its delivery is held back | No bug. They must not overtake its earlier timer, or time out a reply that has come. Those of the pool's other actors go on: see [K65](k65-rollback-pauses-a-vat.md) |
| `localeCompare` differs from Node.js | No bug without a locale: the language leaves that order to the engine. With one, see [ts-locale-ignored](ts-locale-ignored.md) |
| The last digit of `Math.pow` differs from Node.js | No bug. The language asks only for an approximation, and every replica has the same |
| Four differences from test262 | One is patched, and three came from how the suite was run: see [the engine's patches](../engine-patches.md#test262) |
| Real packages were not tried on the engine | No bug. 200 seeded runs of ramda, decimal.js, date-fns and zod gave what Node.js gives. The build refuses `lodash-es`, which reads the time as it is loaded |
