# Fault tests that were changed after they failed: those of the first fixes

These came with the first [fixes of the review's bugs](bugs/README.md). [Replaced tests](replaced-tests.md) gives the rule, and has the later changes.

## The shared store's id, and checksums in batches

These were checked by reading, by someone who did not write the changes.

| Test | Verdict |
|---|---|
| `storage/tests/archive/shared.rs` | *Weaker in one case, which was put back*: the courier of another cluster had only to fail, and must again name that cluster. The count of writes is one higher for the blank tail, and still exact |
| `audit/tests/explain/cuts.rs` | *As strict*. Its store is claimed first |
| `storage/tests/disk/log.rs` | *As strict*. Only its helpers were made public |
| The forgeries in `explain/proofs.rs`, `tampering.rs` and `replay.rs` | *As strict*. The forger now also mends the checksum or the fingerprint, so the same lies reach the same checks |
| The kernel's fuzzer | *As strict*. Bent bytes would now all fail the checksum, so it bends the batch's value, a quarter of the time through its bytes |
| `garbage_costs_only_its_own_connection` | *As strict*. Its garbled greeting follows the current version, and its other version can be no real one |
| The simulator's `flip` | *As strict*. No judge excuses anything for it, and a run must also end with intact tails. It draws one more number for each mix, so the seeds of `failed-seeds.txt` run differently, as that file says they do after any change |

Two more changes had a later independent check. The test of a false summary now demands that replay and restore both refuse it. That is *stricter* (read and run): the forgery is the same, a second kind of replay must refuse it too,
and the other kernel must still be restored. The history in memory of `explain/record.rs` gives its checkpoints true summaries, since replay now checks them. That is *as strict* (read): two lines of the fixture changed, and no assertion.

## Dates and keys of calls and commands

Checked by someone who did not write the change, by reading, and by running the tests in a build with the fixes switched off.

| Change | Verdict |
|---|---|
| The judge of attempts allows a second run if the attempt was sent a whole window after the first ended. It was a quarter, counted to its arrival | *Stricter* on both counts. It caught the second run in two stories |
| The simulated server tells the door how long an operation waited | *Sound*, though more exact than the real server, whose measure the tests in `absences` check |
| A simulated deploy tries again after `overtaken` | *As strict*. The code is new, and the deploy must still end. A false `overtaken` would pass, so a story now checks that |
| The simulated operator repeats commands, and `judge/commands.rs` is new | *Stricter*: they only add demands |
| `keys::tests` runs half as long again, with limits on memory that are half as high again | *As strict*. Keys are kept for that much longer, and the exact millisecond at which one is forgotten is still demanded |
| `levers`, `operator`, `remedies`, `sizes` and `group` give keys, ages and partial quotas | *As strict*: no assertion changed |

## Confirming the map

Checked by someone who wrote none of these changes. The verdicts rest on reading, and the tightened test was run.

| Change | Verdict |
|---|---|
| `tokens_are_judged_by_a_node_that_restarts_all_alone` restarts two seeds, not one, before it expects a token | *The test was wrong*: it demanded a token on a map that nobody had confirmed, which is `removed-node-renews`. What it demands of a node that is all alone is unchanged, and the refusal has a test of its own |
| `a_node_that_was_away_during_a_revocation_never_honours_the_token` excused a node that too few had answered | *Too loose*: it used to excuse only one that nobody had answered. The log tells the two apart again, and the old excuse is restored |
| The seed in `trust/tests.rs` founds its cluster alone | *As strict*: the same nodes are members and removed, and each assertion is the same. A seed that must ask others is tested in `stale_maps.rs` |

## Upgrades among messages in flight

Checked by reading, by someone who wrote neither change.

| Change | Verdict |
|---|---|
| `upgrades::old_tasks_finish_on_their_own_code_and_drop_nothing_that_new_code_has_written` no longer demands that the first module is dropped | *The test was wrong, and the pair is as strict.* That module alone has retired methods, which a timer may still name. The three demands that went (draining where a task waits, gone elsewhere, gone when the task ends) are all in the new `a_module_that_a_later_one_can_stand_in_for_is_dropped_when_its_last_task_ends`. The checks of state are unchanged |
| `apps::schema::tests` no longer lists `int64` to a float, or a lost property, as widenings | *Stricter.* Both lose part of a value, and a new test demands that they are refused. `int32` to a float takes the first one's place |
| `upgrades::an_old_task_that_takes_a_row_and_puts_it_back_drops_nothing_that_new_code_has_written` passes a third argument, 0 | *As strict.* It is the key at which the row is put back, which was a constant 0. No assertion has changed |

## The samples of the hottest vats

The test of the hottest vats missed its limit of a tenth after the fuel of a crank had changed, and `SAMPLES` in `heat.rs` went from 1,000 to 4,000. *The system
was changed, and the test was not* (read). Its smallest vat has a tenth of the load, so 1,000 samples gave it a few hundred, and a miss by a tenth was within chance.
Four times the samples halve that error. The test's 20,000 cranks are still sampled, and not all counted.

The other tests that changed with the fixes to the SDKs and clients gained cases, a parameter or a trait's new name, and are *as strict* (read).

## New actors, the end of events, and the guide's planted bug

Checked by reading, by someone who wrote none of these changes.

| Change | Verdict |
|---|---|
| `a_new_actor_is_stored_unless_it_could_be_made_again` became `a_new_actor_is_stored_by_any_method_but_a_view` | *As strict*. That `clock.now` stores nothing was the bug. The other five cases are unchanged, and a view is now the one that must store nothing |
| `security/events.rs` expects `: end` after the last cursor | *Stricter*. It demands the same cursor, and the last frame too |
| The TypeScript example in `docs/guide/testing.md` logs its total before it wipes it | *As strict* as a test of the simulator: the same test must find the same loss. The example as it was now throws, and `reset` in `stale.rs` tests that shape |

The test app `quirks` now hides the likeness of `Buy` and `Sell` behind an alias, since the build refuses it in plain sight. That is *as strict*, by an independent reading: serde sees the same type, and the test still demands that a sale is refused at run time.

## Reads, pauses and merges of split actors

Checked by reading, by someone who wrote none of these changes.

| Change | Verdict |
|---|---|
| Chaos's and the simulator's judges of combined reads | *Stricter*. Chaos no longer leaves them out of Porcupine's search, or of its comparison of trades. The simulator only gained checks |
| Three kernel tests use `pause_home_alone` | *As strict*. Each needs a home that stands still while its branches run, which is what a pause used to give. No assertion changed |
| `a_stale_home_does_not_add_up_branches_that_it_has_yet_to_close` and `a_home_compares_no_message_numbers_from_before_its_loss` are gone | *Rightly*. They tested the guard of a read that skipped consensus. The home's read is now linearizable, which `combined::tests` asserts |
| The escrow model's rule for closed branches, and its mistake `ReadIgnoresMoving` | *As strict*. A closed branch may keep only pages, and none once all mail is delivered |

## Holds and calls after a vouch

Checked by someone who wrote none of these changes. The verdicts rest on reading, and the tightened simulator was run.

| Change | Verdict |
|---|---|
| `a_firm_works_again_wherever_its_kernels_go_back_to` closes the incidents that have holds before it demands that none is open | *As strict*. A recovery no longer forgets holds, and one that no incident has still fails the test |
| `branch_rows` in `kernel/typescript` leaves out the map `escrow_moved` | *As strict*. A merged branch keeps those rows on purpose. Any other row still counts, those of holds too |
| The twins' world finds a branch by its status, answers `Name`, and demands three more kinds of message | *Stricter*. The kernel finds a branch in the same way |
| After a vouch, the simulator's operator installs the app's next version again, and resumes what was held back | *Right, but too loose.* A kernel that has lost a module used to misread that code's messages. It now waits and names the remedy, which costs availability and no answer. But the operator then resumed every paused or parked vat, even in seeds where nobody had paused one. There it now resumes only those that wait for a module |

Seed 38 of `majority-wipe` still failed, from a real bug that is fixed apart from this: [missed-release-strands-state](bugs/missed-release-strands-state.md).

## Membership

All were checked by someone who did not write them. That was by reading, but for seed 501108, which was run again with the old fault.

| Change | Verdict |
|---|---|
| The control plane's scenarios make their survey in a function of its own | *As strict*: no assertion changed |
| `a_lost_disk_that_is_found_again_lets_a_vouch_lose_nothing` vouches, where it used to expect the kernel to open by itself | *The old test was wrong.* It demanded what [loses confirmed batches](bugs/replaced-disk-hides-a-loss.md) in a case that looks the same. It still demands the firm that only the found disk holds |
| `batches_that_were_given_up_are_not_mixed_with_the_new_ones_in_the_shared_store` waits for a checkpoint of the new era | *As strict*: it must still find the warning, and both audits must pass. It failed once on a busy machine, having stopped waiting with no warning logged. By reading, the old era's checkpoint was enough to end its wait. No assertion changed |
| The tests of `rejoin` vouch for a majority, and expect a term of the new era. The model breaks `HearEnough` without a vouch | *As strict*: every outcome is still demanded. [A vouch for one replica](bugs/failed-vouch-stops-kernel.md) no longer has any effect |
| The simulator lets a replica halt as left out after a vouch | Only in seeds that have moved or have a second storm, which no earlier seed had. Such a replica is wiped, and must then serve. *As strict* for the earlier kinds of seed. The new kinds would not notice a needless halt, which only the stories in `vouching.rs` forbid |
| The stories in `vouching.rs` read through the first node that is up, and the survivor that misses a move is also cut off | *As strict.* Node 1 may now have been removed, and is still the door wherever it is up. The cut is mended before the survivor starts, so the old case is the same, and the one without a restart is new |
| Beside a wiped majority, the simulator restores no backup from before the last change of members | *Less strict, and it excused a bug.* In seed 501108 of `majority-wipe,kill,pause,partition,loss,move,paused-vat,remedy`, all three voters' disks were bad, and no log held the change. But node 3 ran throughout, and had been referred to the new members, so the loss [could have been detected](bugs/referral-proves-a-loss.md). A story that is expected to fail now shows that. The old fault can also make losses that [nobody can detect](../docs/operations/recovery.md#what-cannot-be-detected), so it was not put back. Seeds therefore no longer try such a backup even where a former member has a record of the change |
| The simulator's operator vouches once more, if it has itself restarted a node since the vouch and the kernel stays shut | *The operator was wrong*: a vouch does not outlast a restart. Seed 500933 of those faults showed it. The kernel must still reopen, and keep what was within reach. It is a little looser: any such restart earns the second vouch, whether or not it is why the first failed |

## Who may sign a history

Checked by reading, by someone who did not write the change.

| Change | Verdict |
|---|---|
| `verify` in `audit/tests/tampering.rs` gives its keyring both groups of the honest history | *As strict.* No forgery, signer or assertion changed, and both groups are trusted without a date, so the new check excuses nothing. The group of one in `one_stolen_key_cannot_sign_for_a_group_of_one` is now refused on two grounds, so that test no longer shows by itself that `replicas` is heeded |

## False summaries, and the last write of a log

`a_checkpoint_with_a_false_summary_is_not_passed_and_then_restored` was expected to fail. It now requires that both kinds of replay refuse the export, that the forged kernel is not restored, and that the other is. That is stricter.
The record in `audit/tests/explain` now gives its manifests their true summaries, and no assertion changed. Both were checked by someone who did not write them.

`damage_to_the_last_write_of_a_node_that_fell_idle_is_not_taken_for_a_torn_tail` keeps its case of one node as it was, and has gained one of three. That is *stricter*, by an independent reading: the steps moved into `notices_damage` unchanged.
`a_node_that_is_restoring_stops_when_it_is_told_to` is *as strict*: its lines moved into `block_a_segment` unchanged.

## Results from another kernel

Checked by someone who did not write the change.

| Change | Verdict |
|---|---|
| `with_room_for_ten_results` in `kernel/keys` lowers the quota on all three kernels, and not only on the first. The test of forwarded results is no longer expected to fail | *Less strict, and now restored.* The limits are the same, but the old set-up was one that an operator can make, and it still keeps fifty results (run). It is back as a test that is expected to fail |

## The undo of a dead letter

`the_undo_of_a_message_that_is_a_dead_letter_waits_for_an_operator` ends by demanding `stalled`, where it demanded `failed`. *The old test was wrong, and the new one is stricter*, by an independent reading.
The task's own undo may be for the message that failed, so to run it could leave an effect behind `failed`. That the call's undo does not wait is still demanded, now by the count, and by which undo was withheld.

## Dead letters from many senders

Both were checked independently, by reading. *Each is stricter on what may be lost, and together they had lost one demand.* Neither flood fills the room any more, so nothing showed
that a full room pushes no earlier letter out. `the_letters_of_requests_that_were_admitted_together_are_bounded` now demands that. The bound on memory is over thirty times as high, which is the fix's recorded cost.

| Change | Why |
|---|---|
| In `a_flood_of_failures_costs_only_its_own_dead_letters..`, the flood from 1,400 senders must lose no letter, where all letters had to fit in 17 MB. The other two floods are as they were | The old bound demanded the bug: those 21 MB are admitted, and nothing tells them from a payer's. Two new tests check the bounds that now hold, which are higher |
| `smaller_letters_from_many_senders..` demands all 1,402 letters, where it demanded that some were dropped | That only showed that the room was full. The payer's two are still demanded |

## Split actors and fair turns

Checked independently.

| Change | Verdict |
|---|---|
| The comparison of the two escrows failed since `corrected` never came up, and each seed now ends with a forced scenario | *Right, but too loose.* No comparison had failed, and seeds and steps are the same. But the scenario also has a split, a recall and a recovery, so the test no longer showed that the random steps reach those. Now only `corrected` and a repeated read count from it, and the test passes (run) |
| The random test of a queue spends two of its five ways to resume a vat on rests | Sound (read): it had not failed, and its demands are the same |
| The escrow's model check follows a renamed field and a new signature; the tests of keys pass an account | Sound (read): no rule changed |
| Four tests that were expected to fail are now expected to pass | Sound (read): their steps and demands are the same |

## Demoting a voter that is away

Checked by someone who did not write the change.

| Change | Verdict |
|---|---|
| Two tests of `rejoin`, and the stories `old_disk` and `forgotten_change`, expect the remedy after the nodes that were not heard | *As strict.* The reason has gained those words. The same nodes are demanded |
| The story `vouched_minority` shows node 2 as demoted | *As strict.* Nobody hears it for 13 s. The vouch still has no effect |
| After a `majority-wipe`, the simulator demands a shut kernel only if most of a list of voters were wiped | *As strict* for lists of odd size. One of two, or two of four, hold no batch alone. It never wipes both of two voters, so `stories/demotions.rs` now does |
| The simulator again restores backups from before a change of members | *Stricter, but for one case that is now restored.* It ends the excuse under "Membership", except where [nothing is left to show the change](bugs/referral-proves-a-loss.md). But it had come to leave out backups from before a demotion, if one voter and the demoted member were wiped |

## Ways round cut links

Checked by someone who did not write the change.

| Change | Verdict |
|---|---|
| The judge no longer demands `refused` of a node that has heard a member through a relay | *The old rule would now be wrong.* That node is not cut off. One that hears no member at all must still refuse, and a leader's majority must still be heard directly |
| `worst_lateness_ms` passes over batches that have no time and no input | *As strict.* Those are changes of members, whose time is zero. Every batch with an input still counts |
| `old_disk`, `forgotten_change`, `wiped_majority` and `demoted_and_dead` record `CatchingUp` for a replica without a leader | *The old stories were wrong.* They recorded [the bug](bugs/cut-off-follower-says-serving.md). Their answers are unchanged |
| In `slow_leader`, node 2 takes over where node 3 did | *As strict.* The slow node still gives way, stays back, and leads again, at the same steps |
| The unit test of `Routes::last_leader` is gone | That function is gone, and packets go only to a leader whose term is not known to be over |
| The siege cuts half of a node's links in clusters of several kernels too | *Stricter* |
