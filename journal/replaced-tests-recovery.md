# Tests that went with the vouch

What was restored has had [a second reading](second-reading-of-the-tests.md).

## Replaced

| Old test and demand | New test and demand |
|---|---|
| Kernel `lost_*`, `stale_undos`, `mended_changes`: after a loss, what was cut in two is listed, and a repair runs nothing twice | Kernel `recovery`: nothing is cut in two. The books are whole, and every surviving answer stands or is listed |
| The simulator after a wiped majority: it reopens, works again under further faults, and its books follow from the surviving batches; `--repairs` | It stays shut, and the real redo gives a history that replays, keeps or lists every answer, and has exact books if it is at rest. **Weaker:** the seed ends there, so no storm follows a recovery, and only Tidewater's books are judged |
| `lost_disks::from_a_survivor_that_was_behind..`: the gap is reported, and streams go on | `a_trade_that_rests_on_a_lost_request..`: no notice is lost, one trade stands and one is revoked |
| `lost_disks::when_nothing_was_lost_after_all..`: no gap | `when_the_survivor_has_everything..`: nothing is redone, twice over, and the store restores |
| `lost_disks::*left_out*`: such a disk halts | `a_dead_nodes_folder..`, `a_disk_from_before_a_recovery..`: it is a source, or is set aside and catches up |
| `members::a_node_with_a_long_number_*` | The same, but a recovery gives out no long numbers |
| `stale_maps`: a vouch is obeyed with a current permit, and not with an old one | The same with a repair, which is then answered `NotHalted` |
| The rejoin model: a shut group heals once vouched for | It must say that it is shut |
| `checks/promises`: scenes that vouch and repair | They recover, and a saga may no longer run twice or be listed in bulk. These were edited but not run |

Tests that a kernel stays shut keep that half. `escrow`, `quotas` and `wide_shops` lost only their steps with a loss.

## Deleted with the mechanism

The stories `vouching`, `searches`, `forks`, `stray_vouch` and `vouched_*`; the planted bug `write-off-counts-foreign-reply`; the tests of `Reopen` in the audit's proofs and traces; the search of a history;
the vouch's tests in `rejoin`, `progress`, `demotions`, `links`, `incidents` and `lost_disks`; and those that took one kernel back in `backlogs`, `busy_shops`, `closes`, `escrow_guards`, `fetches`, `format_5`, `pauses`, `upgrades` and `wide_shops`.
Three of those in `fetches` showed that a call to the outside keeps its key when it runs again. `recovery` shows that for one request with a text key.

## Restored

| Test | Demands now |
|---|---|
| The simulator after a wiped majority | As before, and that no published event moves. Then the recovered history is installed on all machines. Clients send again what was lost, an operator decides on withheld calls by asking the server, and a second storm follows. The judge and every workload then check the whole new history as they check any other. That runs on Tidewater with splits, sagas, cancels, transfers, the oracle's programs and calls to the outside. If a call that set a workload up was lost, the workloads check only the books at the recovery. Answers are compared without the product's own function |
| The rejoin model | A shut group heals once every replica is given the furthest log, and keeps that log |
| `demotions::with_both_voters_wiped..` | After a recovery, the demoted member's call is there |
| `lost_disks` | A returning disk with given-up batches, soon, late and without its log, never shows them. A checkpoint beyond the log is kept. A log without its checkpoint has its requests named. Batches in the store are kept, or not mixed with new ones. A shut kernel answers 503, and streams go on both ways |

The old tests demanded that a returning disk halts. It is now set aside, so they demand that it catches up, and that it shows nothing given up on the way.

`recovery::no_answer_changes_if_every_request_survives` was for a while weakened to let thinly funded workflows change. Its first demand is back, on the same seeds: no answer changes. It passes.
