# Leads on money, undos and cancels

**Fixed.** An independent check of the rules for money left these, mostly from reading the code.

| Lead | What came of it |
|---|---|
| Many waiting transfers exhaust memory | [Fixed](waiting-transfers-have-no-bound.md) |
| A cancel that never ends hangs its request | [Fixed](stuck-cancel-hangs-request.md) |
| A transfer takes funds that came after its deadline | [It has its own entry](transfer-settles-after-deadline.md) |
| Late callees are undone after a 200 | [Fixed](undo-sent-after-success.md) |
| 500 unfunded entries keep later ones from expiring | [Fixed](instructions-outlive-deadline.md) |
| A destroyed actor's handler reads its successor, emits for it, or waits in vain | [Fixed](old-handler-sees-successor.md) |
| A cancel beside a withheld call says that a kernel "did not answer in time" | The 504 is promised (N58). Its words now say what a cancel may wait for |
| A line of 20,000 drains in quadratic time, once a change with no deadline has taken what was due | [Fixed](long-line-shuts-its-firm.md) |
| An isolated method that forwarded before `crank rules 3` can still lose an update after it | That is [the bug of rules 2](forward-escapes-isolation.md), which dropped the watch and counted no writes. Nothing tells such a task from a sound one, and the switch may fail neither (D143) |
| A request that credited with no undo before the switch is still refunded after it | Likewise [K23](k23-debit-refunded-credit-stays.md). Rules 2 stored the same mark for a credit as for an event, after which the refund is promised (D21) |
