# Did the fixed bugs stay fixed?

Most bugs came with a script that shows them on real processes. All 164 were run again on a quick build of `222e0743`, six at a time on eight cores of a very busy machine.

| Scripts | Outcome |
|---|---|
| 119 | The bug is gone |
| 26 | They no longer reached their bug. Copies that were brought up to date do, and it is gone |
| 16 | They no longer reach their bug, and were not brought up to date. Each has a test |
| 3 | The bug shows. All three are about speed, and none gave a wrong answer |

**The 26.** Most needed only the changelog's steps: a mark on each `async` method, `undo_by`, and `OldWrites`. Others needed today's manifest in a module that is built by hand,
the new name of a tail's parts, or a proxy that lets a client's first question through.

**The 16.** Ten use forms of undo that no longer build: see the kernel's `undo_cases`, and `undo::an_undo_covers_no_change_but_its_own`. The others name their tests:
[stale-write](bugs/stale-write.md), [rollback-drops-fields](bugs/rollback-drops-fields.md), [old-task-moves-and-blanks](bugs/old-task-moves-and-blanks.md), [ts-await-is-overtaken](bugs/ts-await-is-overtaken.md),
[ts-undo-runs-out-of-fuel](bugs/ts-undo-runs-out-of-fuel.md) and [removed-node-comes-back](bugs/removed-node-comes-back.md).

**The three.**

| Bug | Seen |
|---|---|
| [hot-actor-starves-neighbours](bugs/hot-actor-starves-neighbours.md) | A regression. Neighbours waited 13 to 17 s in three runs of three. With the node of `c45a34cd` and the same generator, they waited 0.5 s. Its tests count fuel in the kernel, and do not see the node's refusals |
| [cold-start-collapse](bugs/split-firm-overloads-its-home.md) | 13 and 38 slow seconds in two runs, where 6 are allowed. The firm had split by seconds 6 and 3, and the control had none |
| `overload-collapses-goodput` | 13% of the peak, but on four shared cores, where it wants eight of its own. That says little |

## A pass can prove nothing

Seven scripts said that their bug was gone because their module, their source or their argument was refused for another reason. Only their logs showed that.
Three of the five copies in `checks/adapted` had come to pass in that way too. That folder is deleted, since each of its cases is a test of the sandbox, the kernel or the server.
