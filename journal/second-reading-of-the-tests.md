# A second reading of the changed tests

A model that wrote none of the changes read every test, judge and check that lost lines between `f55db3ac` and `6f354447`. It also read `checks/promises` and the simulator's `combined`, `survivors`, `too_old` and `reopening` against `66738c85`. It ran nothing.

## Weaker

| Check | No longer checks |
|---|---|
| `recovery::no_answer_changes_if_every_request_survives` | It is as strict for transactions. Its new runs of workflows let answers change when funds are thin, against its name |
| `checks/promises`, `purses.refusals` | That no transfer is made late. It had also let any refusal after the deadline pass. A purse now notes when the reason is `Late`, and only that is excused |
| `escrow/model/transfers.rs` | The order of lines and freedom from livelock in every interleaving. Its protocol is gone, but those promises stand, and the new one has no such model |
| `old_successors` | Old handlers, a destroy that is undone after its successor's, and retries of old incidents and timers. `format_upgrade::successors` restores four cases of old undos |
| The simulator's and the oracle's refusals | That whatever explains a refusal really held funds. No two refusals excuse each other any more |
| The simulator after a recovery | The workloads' final checks, in a seed that has lost a call which set them up. Its new check of published events skips a deposed leader's log |
| `kept_replies::one_cancel_does_not_wait_for_another` | The early end of the second cancel. No document promised it, and the order of messages rules it out |
| `memory::the_waiting_transfers_of_one_request..` | A party's kernel, when transfers from 15 others wait there |
| `feeds::a_restore_keeps_the_cursors..` | A second kernel's event after the restore. The order that it demanded was not promised, but it could have allowed either |
| The Python and TypeScript clients | A cancel's note, and that a whole actor's read has no `batches` |
| `undo::an_incident_lists_even_those` | It was expected to fail, and now demands less. K22 has no reproduction |

## Not weaker

| Verdict | Checks |
|---|---|
| At least as strict | The simulator's `combined`, books, payments and recovery; chaos's kernels of a read; the oracle, where only a saga may stall, and its refused undo is judged; `closes`, `cuts`, `split_timers`, `readers`, `candidates`, `tails`, `lost_nodes`, `format_upgrade`, `packages`; four tests that moved to `redone.rs`; the rest of `checks/promises`, whose scenes of recovery have not been run |
| Follows an agreed change | `kept_fields`, `exact_undos`, `lost_updates`, `lines`, `assert_all_is_free`, `unmarked.ts`; D21 and D132 |
| Follows a new rule, and still needs two disks | The simulator's judges of commits and archives, once a voter is given up |
| Gone with its mechanism | `survivors.rs`, `too_old.rs`, the vouch in `reopening.rs`, `unproved`, the unit tests of `consents.rs` and `readership.rs`, and the reproductions of fixed bugs |

One more promise has changed. D138 said that a cursor which a recovery had lost gets 410, and now says that it resumes. That is weaker where a recovery ends in a deposed leader's batches, which the README lists.

Of [the earlier findings](replaced-tests-format-7.md#the-second-reading), these are restored: the rejoin model, `demotions`, `lost_disks`, `leave_a_disk_out`, chaos's reads, `closes`, `builds`, `halts`, the two copies of a disk, `cancels` and `audit`. The simulator's recovery, the refusals and `old_successors` are restored in part, as above.

## Known issues that became assumptions

Only a proof that no fix exists allows that.

| Issue | Verdict |
|---|---|
| K6, K33, K44, K61, K75, K120, K121, K128, a cloned majority, old disks of two builds | Proved: two runs look the same, and need different answers |
| K63, K65, K70 | Proved, given the other promises: each way out breaks one. For K70 that was [later withdrawn](bugs/k70-stricter-check-makes-actor-unreadable.md) |
| [K22](bugs/k22-incident-omits-undos.md) | **Put back.** It shows that a kernel cannot keep the dropped undos, but not that they cannot be listed from the history |
| [K45](bugs/k45-one-crank-holds-its-kernel.md) | **Put back.** It shows that no count is exact. Counting the chases that it names was rejected for its cost, and the optimiser's seconds are not covered |
| [An old handler's successor](bugs/successor-made-after-switch-is-hit.md) | **Put back.** The history has the destroys, and an old undo beyond the bound could stall instead of changing another actor |
| [K76](bugs/k76-earlier-key-has-no-look-up.md) | **Put back.** It was called fixed, but is so only for format 6. For format 5 it argues only from cost |

## With the work on speed and sites

Someone who wrote none of it read every deleted line of the tests and judges between `63a54b7f` and `8d381791`, and ran none. No fault test or judge is weaker.

| Check | Verdict |
|---|---|
| The simulator's judge of feeds after a recovery | It was weakened for a while to fit a fix. The fix was redone, and the old demand is back with stricter ones |
| The tutorial | Weaker, since a save now deploys a draft. It still shows that two folders build the same module |
| `a_leader_with_few_packets..` | As strict for the new rule of carriers. The old promise went with its design |
| `orders_that_are_overdue..`, `it_can_be_killed_at_every_step`, `monitoring` | As strict. Prometheus now sees only a cluster with sites |
| The judges of purses and refusals, the budgets, a rejected workflow in a recovery | Stricter |

`a_segment_that_was_cut_again..` failed afterwards. It spoiled the piece whose hash sorts first, and with the new hashes the newest checkpoint still loaded, so no segment was cut again. That piece is probably a file of keys, which is checked only when it is read.
It now spoils every piece, and asserts that no checkpoint loads. Another reader found that at least as strict.
