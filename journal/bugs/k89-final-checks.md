# No full check had passed on the last commit

**Fixed in part.** This is K89, which a review of the checks found. The long checks were run, side by side on one overloaded machine.

`349367e3` differs from the latest code by [one remedy that was undone](given-up-debit-cannot-be-undone.md), and by how a restore lists snapshots.

| Check | Build | Result |
|---|---|---|
| 20,000 fresh seeds, with every probe reached | `eee49915` | Three failed: [a held deploy](held-deploy-takes-effect-twice.md), [a false alarm](former-member-calls-history-lost.md) and [a mistake of the simulator](two-doubles-shut-a-kernel.md). All are mended |
| 2,000 seeds each of sagas, cancels and transfers | `eee49915` | None failed |
| 1,640 seeds of repairs | `8b0109ea` | None failed. Ten of them had before [an undo of a lost change](lost-credit-is-taken-back.md) was refused |
| The planted bugs | `93b02cb8` | 33 of 36 were tried, and 32 found. The other [no longer planted its bug](../replaced-tests.md) |
| Each fuzz target, for one minute | `e560cbc1` | One [found a panic](forged-seam-panics-replay.md), which is mended |
| Each fuzz target, for five minutes | `836da8c9` | None found anything |
| `cargo xtask demo` in a fresh clone | `836da8c9` | It passed |
| The whole of `checks/promises` | `93b02cb8` and `349367e3` | [It failed](../promise-check-results.md), mostly since starved clusters stopped early. No result was wrong, and nothing was lost |
| An independent check of the clients' record, on ten fresh seeds | `349367e3` | All passed |
| Upgrades from `c45a34cd` and `96095e44`, each killed under load | `349367e3` | Both passed |
| The 121 reproductions of bugs that were fixed by `96095e44` | `349367e3` | None showed. Two need a port, and one found the machine too slow |

Thirty minutes of chaos, the newer reproductions, and second runs of the seeds and the planted bugs had not ended when this was written.

## Format 8

Someone who wrote none of the code ran these, on a busy machine. The latest code differs from `6794d892` by [three changes to how a redo treats waiters](redo-pays-with-late-funds.md), and by the fixes of the finds below.

| Check | Build | Result |
|---|---|---|
| 30 minutes of chaos, with groups of three | `b71bf3cf` | The rule for combined reads objected to 2 of 76,240, [by its own mistake](../replaced-tests-format-8.md#changed-since-that-reading). The same record passes the mended judge |
| The same with groups of five | `b71bf3cf` | That rule objected to 4 of 120,516. The record had not been judged again when this was written. All other rules held |
| 5,350 fresh seeds, in all modes | `7fcdfa84` | One found that [cancels pass a quota](cancels-pass-the-kernels-backlog.md). In four the oracle's search was cut short |
| 1,300 more | `6794d892` | None failed |
| Each fuzz target, for five minutes | `6794d892` | [Two found something](two-finds-of-the-fuzzers.md) within half a minute, and stopped there |

The planted bugs, further seeds and the whole of `checks/promises` had not ended when this was written.
