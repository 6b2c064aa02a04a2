# Tests that went with the vouch

None of this has had a second reader yet.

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
