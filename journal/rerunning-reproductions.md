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

## The 41 that had gone stale by 96095e44

Of these 41 scripts, 40 were ported and run on real processes of `158fbf7c`, most of them once, on a very busy machine. For one, the tests were only read.
Why a script was stale was mostly read from its source.

| Script | Why it was stale | What was done | Remarks |
|---|---|---|---|
| `branch-timer-outlives-destroy` | Its app has unmarked `async` methods, and picks a version through a private call of the SDK | ported and run: gone | The concert that was opened again keeps its 10 seats |
| `client-says-refused-after-effect` | Its proxy also dropped the answer to the client's first question, so no call was sent | ported and run: gone | Python and TypeScript say `unknown` twice, and then get the answer |
| `deep-frames-stop-kernel` | It passed because its hand-made module was refused | ported and run: gone | With today's manifest it is deployed, and the call fails with "recursed too deeply" |
| `deposit-overflows` | Its app uses forms of undo that no longer build | ported and run: gone | All 40 bursts |
| `destroy-with-open-hold` | Its app uses forms of undo that no longer build | ported and run: gone, in both languages | The destroy fails, and says that holds are open |
| `first-value-forgotten` | Its app has the old forms of migration and undo, and picks a version through a private call of the SDK | ported and run: gone, in both languages | The limit of 100 is kept |
| `flattened-hash-map` | Its app uses forms of undo that no longer build | **ported and run: shows** | With `undo_by` at the start of the step, the request is `failed` and the wallet gains 100: see `flattened-row-still-undone`. `undo_cases::a_flattened_hash_map_that_is_written_back_gets_nothing_refunded` (read) misses that, since its idle step names no undo. A reordered record in TypeScript shows it too, which is the open part of `ts-idle-step-still-undone`. So does a row after an upgrade that adds an `Option` or a nullable member, or only reorders its fields in Rust: see `upgraded-row-still-undone` |
| `fuel-lasts-minutes` | It passed because its hand-made module was refused | ported and run: gone | With today's manifest it is deployed, and runs out of fuel. The kernel served again after 6.8 s, where 20 are allowed |
| `hold-granted-after-vouch` | A paused firm now refuses the trade | ported and run: gone | The port pauses only the branch on the home's kernel, so that the home waits for its rights. Run with the asking task in the saved batches, and in the lost ones. No hold is left, and the books balance |
| `idle-step-stalls` | Its app uses forms of undo that no longer build | ported and run: gone, in both languages | A fee of 0 fails cleanly |
| `idle-undo-covers-last-call` | Its app uses forms of undo that no longer build | ported and run: gone, in both languages | `stalled` with one incident, whether the flag changes or not |
| `listing-stalled-takes-gigabytes` | Its app has unmarked `async` methods, and picks a version through a private call of the SDK | ported and run: gone | The page has 5 of the 50 tasks, and takes 1 MiB |
| `message-steals-calls-undo` | Its app uses forms of undo that no longer build | ported and run: gone, in both languages | A message can no longer have an undo, so the port keeps it on failure |
| `migration-fails-a-message` | Its app has the old forms of migration and undo, and picks a version through a private call of the SDK | ported and run: gone | All 29 old rows are read, with no dead letter |
| `old-task-moves-and-blanks` | Its migrations have the old form | ported and run: gone, in both languages | The old task is held back, with no `merge` and with one that accepts every write |
| `old-task-wipes-new-field` | Its app has the old forms of migration and undo, and picks a version through a private call of the SDK | ported and run: gone | With `merge`, the task runs and the card stays frozen |
| `refusals-and-undos` | Its app uses forms of undo that no longer build | ported and run: gone, in both languages | All three methods fail cleanly, whole and split |
| `removed-node-comes-back` | It speaks an old peer protocol by hand | **only read:** `stale_maps::a_removed_node_is_not_heard_by_one_that_missed_the_removal_however_late_the_others_answer`, `without_the_control_plane_peers_are_heard_on_one_witness_but_not_believed` and `no_news_undoes_a_removal_or_a_revocation` | They force the race that the script had to win, and check both the membership and the revocation. They use real connections, but not whole nodes |
| `rollback-drops-fields` | Its migrations have the old form | ported and run: gone, in both languages | With no `merge`, the write is held back. With one (Rust only) the request is `stalled`. The card stays frozen |
| `row-put-back-fakes-an-effect` | Its app uses forms of undo that no longer build | ported and run: gone, in both languages | The step names its undo first, and still fails cleanly |
| `rust-error-keeps-writes` | It passed because the build refuses its error type | ported and run: gone | With an error type that builds, behind the same alias, the call is `failed` and leaves nothing |
| `rust-state-never-readable` | It passed because the build refuses its source | ported and run: gone | That refusal is the fix. With the `i128` behind an alias it builds, and the deploy is refused for the same reason |
| `split-refunds-call-never-made` | Its app uses forms of undo that no longer build | ported and run: gone, in both languages | Whole and split |
| `stale-tail-loses-history` | It waits for a write of `tail`, which now has several parts | ported and run: gone | The port delays `tails/1`. All 664 trades are restored |
| `stale-write` | Its app uses forms of undo that no longer build | ported and run: gone, in both languages | The methods are marked isolated. The second call gets 422, and the first is kept |
| `stalled-retry-applies-twice` | The probe's `Saga` step has another form | ported and run: gone | The retry gets 409, and there is one refund |
| `timed-out-read-fakes-an-effect` | Its app uses forms of undo that no longer build | ported and run: gone, in both languages | No money moves. But the request is `stalled`, which is K78 |
| `ts-await-is-overtaken` | Its app uses forms of undo that no longer build | ported and run: gone | All 10 are swept |
| `ts-fan-out-is-slow` | Its `async` methods have no mark | ported and run: gone | 2,000 calls take 0.66 s |
| `ts-past-deadline-stalls` | Its methods have no mark, and it takes any refusal by the build for a pass | ported and run: gone | The late order is placed |
| `ts-stale-write-wins` | Its methods have no mark, and it takes any refusal by the build for a pass | ported and run: gone | Each method alone, marked isolated, is refused for its stale write. Two variants that build fail with a conflict |
| `ts-undo-runs-out-of-fuel` | Its app uses forms of undo that no longer build | ported and run: gone | 60 `applyUndoable` at a split store |
| `ts-work-cut-short` | Its methods have no mark, and it takes any refusal by the build for a pass | ported and run: gone | Both methods run to their end |
| `two-totals-never-answer` | Its app uses forms of undo that no longer build | ported and run: gone, in both languages | The view answers at once |
| `undo-lost-at-branch` | Its app uses forms of undo that no longer build | ported and run: gone, in both languages | Within the branch's rights, and beyond them |
| `undos-before-join-refund` | Its app uses forms of undo that no longer build | ported and run: gone, in both languages | Loose undos cannot be written now. The port joins the two charges in both orders |
| `unreleased-code-runs` | Its app has unmarked `async` methods, and picks a version through a private call of the SDK | ported and run: gone | After the 503, all six calls fail for an unknown type |
| `upgrade-drops-argument-field` | Its app has the old forms of migration and undo, and picks a version through a private call of the SDK | ported and run: gone | Both deploys get 409, which names `cents` and `memo` |
| `upgrade-narrows-map-keys` | Its app has the old forms of migration and undo, and picks a version through a private call of the SDK | ported and run: gone | 409, which names the keys' range |
| `upgrade-narrows-string` | Its app has unmarked `async` methods, and picks a version through a private call of the SDK | ported and run: gone | 409, which names the string's format |
| `what-if-says-same` | Its `async` methods have no mark | ported and run: gone | Both candidates are reported, and the real module passes |

## The other 121, and the record check

On `ab3c59a8`, 118 of the 121 said that their bug was gone, and none showed it. `crank-call-says-refused-but-settled`, `hold-open-for-ever` and `rollback-half-applies-trade` gave no verdict.
They keep a trade waiting by pausing a firm first, and [such a trade is now refused](bugs/paused-firm-takes-new-trades.md). They have not been ported.

The record check runs every kind of request under every kind of fault, and ends with a restore. On `612b4e77` it failed three of five seeds, since calls to other servers are [now withheld](../docs/operations/incidents.md#withheld-calls) after a restore.
A copy whose operator ends the withholding passed one of those again, and nine of ten fresh seeds. The tenth left a request waiting for a paused vat. The check's own faults pause vats, and a backup keeps a pause.
