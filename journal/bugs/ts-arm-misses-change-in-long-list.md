# A TypeScript arm overwrites another's change inside a long list

**Fixed.** An independent check of [the fix for arms](ts-arm-removes-wrong-item.md) found it. It is a part of [K3](k3-join-loses-update.md), and `96095e44` loses the update in a list of any length.

**Cause.** A field is compared by its first members, breadth first. In a list of 256 objects that bound is spent on the items themselves, so a change inside one is not seen.

**What was tried.** Proxies saw every change, but gave correct programs wrong data. Comparing more [ran them out of fuel](ts-grouped-arms-run-out-of-fuel.md).

**Test.** Its reproduction is expected to fail.

**Fix.** By [the exact rules](../typescript-transactions.md#joins-in-workflows), an isolated method cannot write inside a join.

**Test.** `lateItem` in `lost_updates::an_isolated_typescript_method_writes_after_a_join_and_never_beside_an_open_await`.
