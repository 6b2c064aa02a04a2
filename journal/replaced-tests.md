# Fault tests that were changed after they failed

A test that is changed until it passes may be hiding a bug. So each such change gets an independent check, by someone who wrote
neither the test nor the change. Each verdict says whether it rests on a run or only on reading. [The early changes](replaced-tests-early.md) and [those of the first fixes](replaced-tests-first-fixes.md) have pages of their own.

## Work that a loss cuts in two

An independent check read these changes, and found each at least as strict. Its remarks follow the table.

| Change | Why |
|---|---|
| `a_call_that_lost_batches_had_passed_on_is_right_or_listed` is gone | It demanded the incident of a call that had run twice. `…takes_effect_once` takes the same steps, and demands the right cash, no incident and a replay |
| `the_home_grants_nothing_to_a_task_that_was_written_off` loses the batch that began its task, where it lost an unrelated one, and has a new name | That task [is no longer written off](bugs/waiting-task-written-off.md). The old steps are kept, and must now end with the hold committed |
| The comparison of the two escrows forces a read that must be repeated, and a recount | It had met the first only during recoveries, which now answer reads. Its seeds and demands are as they were |
| `windows_and_packets_are_bounded_in_bytes` counts one more frame, and `a_message_altered_on_its_way..` expects number 1862 for 1861 | The new frame `Taken` has a number too. The same messages are demanded |
| The simulator demands that what is left of a trade after a vouch is whole or listed | *Stricter.* It did not look at trades that had a part in a loss, unless their answers survived |

The test of the home no longer has a task that survives and is given up, only one that is lost. The home must refuse both, and the task is gone in both. The three other tests that
were expected to fail keep their steps and demands, and one now runs in both languages. The simulator's new check is skipped in a seed where messages were too old to be listed.

That check also found a true answer that the simulator called false, at seed 60 of `--only majority-wipe`. The seller's leg had been made by a call's first run, and the second run only repeated its answer.
The simulator now counts that first run as part of the trade, and still demands both legs once. That change has [a check of its own](#a-repeated-calls-first-run).

## Halts, gaps, removals, two machines and sagas

Read by someone who did not write them.

| Change | Verdict |
|---|---|
| The judge of halts remembers one whose file outlasts a swapped disk | *Stricter.* Every swap used to end a halt. Nothing else is excused |
| After a story has taken a segment from every replica, the judge counts a history by its files across that gap | *As strict.* Only that segment is excused, and only in those stories. No seed reaches that code |
| `growing_moves_only_what_the_newcomers_take..` demands `removing` and then `removed`, where it demanded a refusal | *As strict.* The toy cluster demands of each removal by the steward that the node votes nowhere, and the bounds on moves are the same |
| `two-machines` forgot a node's halts whenever its machines changed places | *It excused too much, and no longer does.* Each machine now keeps its own halts. The fault counts as a wipe until the old machine is off, so it allows no loss |
| `--sagas` | *It excuses nothing that it could judge.* A script's entries go unchecked only if its undos can be confused and it neither returned a sum nor failed, since an operator decides those. It does not demand that any request succeeds |

`a_flip_that_has_reached_the_disk_is_mended_from_a_peer..` and `a_batch_that_is_damaged_in_every_memory..` keep their cases, and repeat each with two flipped bits. A replica with peers now searches
for one bit too, which would have let them pass without a peer or a disk. An independent check found both *stricter* (read and run): every case of one bit is still there, and no search can mend the new ones.

## The check of the promises

Every edit to `checks/promises` since `72f2b53` was read by someone who wrote none of it. Until then no author of a fix had touched it. One has since, and that edit has [its own verdict](#a-vouch-without-a-gap-lists-requests). The 47 older rules are *as strict* on their five clusters: their faults,
limits and forgeries are unchanged. The one new excuse, messages that a replay leaves `unproved`, holds only in the new cluster `vouched`, and eleven older rules skip only the new clusters.
A program compared the 177 rows of the first list with `PROMISES.md`: none is gone, and no promise is reworded.

The later `drive/hard/sieges.py` was read by a further person. *It only adds:* two clusters, four rules and one forgery, and no older limit, fault or excuse changed.
Each of the four rules fails without evidence, objects to a planted lie, and [failed on code from before its fix](checking-the-promises.md#faults-that-last).
A wait that runs out is recorded under its own rule. Two things are weaker than they read. `detours` does not see that a lead has moved round the cut by itself, which the promise allows.
The bound of `outages`, 5,196 trades, is far above the 200 that are saved, though well below the 10,150 of the bug.

## Moved rows, hidden types and stale copies

These were checked by reading, by someone who did not write them.

| Change | Verdict |
|---|---|
| The test of a row that an old task moves expects a hold-back and a mended deploy, if the value has changed | *As strict about data.* It ends with the same summary, and adds a replay and eight cases. It no longer demands that the task goes on unaided, which its case of a new row with the same asks rules out |
| `Position` in `quirks` has a false schema, and `a_type_that_builds_can_be_stored` is gone | *As strict.* The old type must now be refused at deploy, and the check as it is stored is still reached |
| `Order` in `quirks` has a narrower first variant | *As strict.* The old shape must be refused. The tests of storing and sending demand what they did. The untyped call passes only for an enum with no parameter, and the generic one is still expected to fail |
| `handedOn` has moved to `mistakes/copies.ts` | *As strict.* `toAClosure` is the same function, and must be refused at the line of its write |
| The comparison of the two escrows forces a repeated read and a recount | *As strict.* It only adds steps, after the random ones. But its demand for a repeated read no longer shows that the random steps meet one |

A later independent check read and ran this one.

| Change | Verdict |
|---|---|
| The test of `old-task-carries-a-value` shows a swap with no `is_move`. The fixture's `is_move` now also says no to fewer coins | *Stricter.* The old case, a copy before an await, [is now followed](bugs/old-task-swaps-rows.md). It has the same steps and summary in the test of moved rows, and two more amounts. `is_move` gives the same answers for all three amounts there |

## Jams and parked vats

An independent check read these changes.

| Change | Verdict |
|---|---|
| The simulator's operator no longer resumes parked vats, and leaves a low `runaway_backlog` in force | *Stricter.* Every client must still get its answer, now without that help |
| The kernel tests replay with their cluster's own settings, where they took the defaults | *As strict.* A cluster with the defaults is replayed as before, and others can now be |
| The planted bugs `leader-trusts-its-clock`, `no-stream-deduplication` and `write-off-counts-foreign-reply` were fitted to the new code | *The same bugs,* by reading |

## A repeated call's first run

**The simulator's judge after a vouch** called a true `settled` false at seed 60 of `majority-wipe`. *The judge was wrong* (read, not run). The seller's leg had been made by a call's first run,
whose answer the second run only repeated, and the judge did not count that run towards the trade. It now counts an earlier crank only if that had the same vat and content, had a lost cause,
and gave the very answer that was repeated. That adds cranks to a trade and leaves none out, so a leg that is made twice still shows.

A second independent check found it *weaker in one way, which is now restored* (read). A first run has answered a lost task, so to count it could mark the whole trade as harmed, and a harmed trade need not end. Such a trade was unharmed before the change.
The first run now counts only towards the legs. With that, the first 500 seeds of `majority-wipe` pass. Only one trade in them had a first run, and it was harmed anyway, so it is `kernel/lost_work` that really tests this.

## The compile bomb

Both tests of `compile_bombs` failed once [the optimiser was off](bugs/slow-instructions-outlast-fuel.md). Their module had been a bomb for the optimiser alone, and now compiles within the limit of time.
The new one is a long chain of conversions: 12 such functions took 11 s and 1.3 GB, and it has 28. The limit of memory went from 300 MB to 600 MB, since the test first deploys Tidewater under that limit.
Tidewater passed at 250 MB in one try and needed 350 MB in another, and needed 300 MB before the optimiser was off.

*The first replacement was too loose* (run). The new bomb ran out of the default memory before its five seconds, so nothing tested the limit of time. That test now allows 16 GiB, under which the check saw
the bomb end at five seconds, and each test demands that the refusal names its limit. It also warned that Tidewater takes over three of those five seconds on a busy machine, so the limit is now eight.

A second check ran the compiler's child by itself on that last form. The bomb needs 32 s and 1.5 GB, and Tidewater 4 s and 230 MB, on a very busy machine. *The test of time is as strict as the first:*
the bomb is ended at eight seconds, and compiles if it is given longer. *The test of memory was too loose.* A refusal names both limits, and the bomb also passes the default of 30 s, so that test could pass
with no limit on memory. It now allows an hour, in which the bomb compiles unless its memory runs out. A third check read that flag, and agrees: with an hour, only memory can end the bomb, and without that limit it compiles and the test fails.

The same check read two other changes. The cases of two bits make the tests of `flips` stricter. The former expected failure of `old-task-carries-a-value` now passes with the same demands.

## The pause for a copy of a disk

`checks/promises` pauses a node to copy its disk, and went on to the next fault at once. On a busy machine the copy took over three seconds, and the node was demoted. The next fault then cut off
a minority beside [a member that did not count yet](bugs/dead-plus-restart.md#a-member-that-has-just-come-back), and `goes-on` failed in two clusters. *The test was wrong:* each fault is meant to begin with a healthy cluster,
and that node did not say `serving`. The check now waits until it does, and fails `recovers` if it never does. No limit or rule has changed, and the copy is only older.
An independent check read it. *It is as strict for every fault that the check means to inject,* and adds a demand. It no longer meets by chance a cut just after a return, which the README lists as beyond any fix.

## The write-off by request

An independent check has read these. The first is *not as strict in the letter*, since it allows an incident, but its proof holds, and it now demands the answer too. The second is *as strict*: its tests' assertions are unchanged, and
they still get a task that is written off with its hold. The third is *stricter*, also since an incident that says `this goes on` excuses nothing. It still excuses a message from before the first number that an incident names, if a loss has cut that in two.

| Change | Why |
|---|---|
| `lost_tasks::a_task_that_waits_for_the_outside_outlives_a_loss` was expected to fail, and demanded no incident. `lost_nothing::a_task_that_waits_for_the_outside_goes_on_and_is_listed_whatever_lost_batches_did` replaces it | [No kernel can meet that demand](bugs/waiting-task-written-off.md#what-no-fix-can-reach) and also list a task that lost batches ran on. The new test demands the usual answer, and exactly one incident, in both pasts |
| `lost_books::write_off_a_hold` has the peer lose a batch too | It relied on the bug to have an untouched task written off. Its tests demand the same as before |
| Later, `write_off_a_hold` also makes the peer's history unreadable | The search of that history now spares its task. Its tests' assertions are unchanged. An independent check read it: *as strict*. They are about a hold that has been written off, and still demand its incident, so they cannot pass if the task is spared |
| The simulator's `check_legs` skipped a whole seed if any incident was for messages too old to be listed | It now excuses only a trade with a message that was cut in two, on that stream, and that had left by the last number which the incident names. With the room for recent messages cut to 24 KiB, 22 of 200 seeds had such an incident. One failed, since the judge's first form [went by the reopening's batch](bugs/first-lost-batch-believed.md); it now asks whether the cause survives, and 160 seeds pass, that one included |

## Requests that lost batches may have answered

These demanded no incident for a request that lost batches [may have run unseen](bugs/answered-request-runs-again.md). The survivors are the same whether or not they did, so no kernel can meet that demand and list those that ran.
Each now demands the exact number of incidents, and that each says `this goes on` and why. Their demands on answers and counts stand.
An independent check read all five. *They are not as strict in the letter,* since each allows an incident, *but the old demand was wrong:* in each, the request was ready to run or had a message under way, and there is a gap.
The numbers are exact, no other kind of incident passes, and the other users of `lost_tasks::outlive_a_loss` still demand none.

- `lost_nothing`: the two tests of `outlive_a_loss` that pass.
- `lost_tasks::a_task_whose_timeout_falls_due_during_the_outage_outlives_a_loss`, which now also demands the timeout.
- `lost_work::a_task_whose_reply_only_lost_batches_had_goes_on_once`, and `a_call_is_not_run_again_by_a_kernel_that_has_lost_the_news_of_a_loss`.

## Voters that restart together beside a demoted member

These demanded that such voters go on, which [loses batches](bugs/restored-voters-overlook-the-third.md) if their disks are old copies. The one who made the change wrote this list, and the verdicts below it are an independent check's.

| Change | Why it is as strict |
|---|---|
| In the story `dead_and_restart`, the two restart one after the other | The restart of both is now `demoted_and_power_cut`, which demands the wait, its reason, and every call once an empty node has come |
| The simulator's siege starts an empty node in the victim's place, if most of one of its groups have restarted together | The same nodes restart, and the same work is demanded. In every other case the victim stays away |
| The model demands progress without a demoted member only while most voters have not restarted | It used to excuse blank and damaged disks, and no longer does |
| The model looks for the harm of a smaller majority in a scenario in which the demoted member is heard | The old scenario now waits for that member, and so loses nothing even then. It is still searched with every rule in place |

By reading, the first three *demand less in one case:* most voters restart together beside a demoted member. The old demand was wrong there, since it cannot hold together with `demoted_and_restored`. They are as strict in every other case.

- `demoted_and_restored` is *stricter*, with a silence of a minute instead of two seconds. `dead_and_restart` now restarts each voter, one of them by a power cut.
- The siege gives up its victim only if the restarted nodes are a majority of the voters of one of the victim's groups. Two of five must still go on without it.
- The model's demand for progress is *stricter* for blank disks, and so [found a bug](bugs/own-floor-never-falls.md). `KeepQuorum` must still lose a commit, and its old scenario is still searched.
- The ledger's judge now counts seats with `Members::seats`. That gives the old count for every step that existed before. The old sum would count a replaced member among the incoming voters. *It is as strict.*

## Letters that are never dropped

These tests in `kernel/quotas` demanded the loss that [was the bug](bugs/letter-dropped-with-its-senders.md).

An independent check found the first change as strict as it can be, and the other two weaker. The second had dropped the requests that wake at once, for which the bound no longer holds. That case is back with its old numbers, as the first test of
[messages-under-way-have-no-bound](bugs/messages-under-way-have-no-bound.md). After the third, nothing demanded that a whole method is refused on another kernel, so `calls_to_many_actors..` now does.

| Change | Why |
|---|---|
| `a_flood_of_failures_costs_nobody_a_dead_letter` demands every letter whole, where two of its floods had to fit in 17 MB | Only dropping could meet that. The bound on memory is now that of the next row |
| `requests_that_were_admitted_together_wait..` replaces `the_letters_of_requests_that_were_admitted_together_are_bounded`. It allows 280 letters of 1 MB instead of 550, and loses none. Its requests wake over fifteen seconds, and not at once | Messages that are all under way at once take their memory before any of them fails |
| `calls_that_leave_too_many_dead_letters_are_refused..` demands that a call to another actor is admitted, where it had to be refused | Its flood calls one actor. `calls_to_many_actors..` now demands the refusal of a whole method |

## Cranks that are put off

An independent check found both changes as strict as before. The first no longer waits for every request to end, but `end_amid_a_flood` now demands that all of a larger flood end well.

That check also made `requests_that_must_all_grow_twice..` four times as fast. Timers now take 550 MB of the same room, and 63 requests the rest, instead of 338. It was seen to fail without the reserve.
A second independent check saw it fail with a reserve of nothing too. Its demands are the same, and it still shows that timers are put off. *It is as strict for its bug,* but has a fifth as many requests take turns at the reserve.

`lost_batches::a_reply_to_a_lost_task_decides_no_new_trade..` ages a kernel by writing over the end of its head. Since the head gained a field for the reserve, it wrote over that, and passed without ageing anything. It now finds the number again, and fails if the head changes its shape.
An independent check counted the reserve's 13 bytes, and saw the test fail with the old way of skipping numbers put back. *It is as strict as it first was.*

| Change | Why |
|---|---|
| `keys::bound_results_of` counts the results that are kept once the kernel is idle, where it waited for every request to end | Those that [are put off](bugs/own-flood-fails-a-request.md) end when keys have expired. The bound is the same |
| The hogs of `quotas::a_trade_settles_on_a_kernel_that_other_requests..` grow at a reply, and not after a sleep | The test knows that the kernel is full by a hog's failure, and sleepers no longer fail |

## The kernel adds up a split actor

These changed with [that fix](bugs/typescript-cannot-read-rusts-split.md). An independent check has read each change, and agrees with these verdicts.

| Change | Verdict |
|---|---|
| The tests of `wide_shops` and `escrow` that write branches' results write them as postcard. TypeScript gets Rust's 14 MiB instead of 256 KiB | *Stricter* for the sums. The bound on a TypeScript branch is Rust's, with six times the assets |
| `twins` no longer reads branches, nor demands "read again" | That code is no longer in either language. The kernel's one copy is under `escrow::reads_whose_steps_are_far_apart_show_whole_legs_through_splits_and_merges` and the model check |
| `typescript::branch_rows` leaves out `escrow_names` and `escrow_heard`, as it did `escrow_moved` | A branch now keeps those on purpose. Accounts of both maps still count, each once |
| `a_branch_that_fails_to_open_causes_no_wrong_refusal` and `accounts_that_the_home_fails_to_take_over_are_not_lost` relied on the bug to make a message fail. They now deploy a twin with slow arithmetic | *As strict.* Their demands are the same, and show that the message did fail |
| The planted bugs `read-misses-closing-branch` and `closed-branch-keeps-accounts` were fitted to the new code | *The same bugs* |

What `twins` has lost of reads in a merge and of recounts, `shops::an_actor_that_is_paused_at_any_moment_of_a_merge_can_be_read` and `lost_destroys` demand of both languages on real kernels.
With the first planted bug, the former test fails. With the second, `wide_shops::odd_names_are_read_and_merged_whether_they_are_owned_or_not` spends an amount twice.
That check made two changes of its own. Another has read both, and found them *as strict*. A status that names too many branches is now cut down to the kernels, where an ask for them was refused, and the test demands that.
The shared shop cannot go stale, since it counts only under its own run's id, and a process without one builds its own. It is read and written under one lock, and half a file lacks that id.

| Change | Why |
|---|---|
| `bad_input` asks for `Total` and `Totals` where it asked for `ReadBranches` and `BranchResult` | [Those are gone](bugs/old-split-app-runs-wrongly.md). It still demands that no crank reads branches, that none is read beyond the kernels, and that no guest's method runs as a branch's view |
| The kernel's tests build the TypeScript shop once in a run | Each built it for every cluster, and all builds took turns. The module and all demands are the same |

## Storage's last known issues

These were changed along with their fixes. An independent check read the old and the new tests, and gave the verdicts.

| Test | What changed |
|---|---|
| `a_disk_that_was_too_full_to_prune_is_pruned_once_it_has_room` | It demanded that a full disk is not pruned, which was [the bug](bugs/full-disk-never-pruned.md). Its successor demands the pruning, and the note once there is room. It had dropped the only demand on `Courier::has_compared`. *As strict,* now that this is back |
| The two tests of a gap that holds up archiving | `held-up/` is [gone](bugs/unsent-gap-stops-archiving.md). `unsent_gaps.rs` demands the same report, and the same segments in the store's history. *Stricter:* every batch's hash is read back, and an audit's test demands that an export ends before the gap |
| The archive tests' stand-in for a replica | Its disk gives the new error for a folder that cannot be listed. *As strict,* since a test with real processes shows that a real disk gives it |
| The planted bug `dismissed-before-history` | Only a line of its context changed. *The same bug* |
| `a_replica_that_is_left_alone_reads_its_history_before_it_calls_it_whole` | The check itself added a case, and a tick before the damage, so that the faster scrub cannot find it in the check's place. *As strict,* by a second independent check: with a check that reads no segment, each of its three cases fails on that demand |

## An old task's swap

The expected failure of `old-task-carries-a-value` demanded that a swap keep its rows' new fields with no `is_move`. That swap makes the same asks as a transfer, so the task is now [held back](bugs/old-task-carries-a-value.md).
The test demands that, then deploys `is_move`, and demands the same summary as before. The third version of `purses` has a `may_drop`, since the test of moves has it say that a taken row is gone for good.

An independent check found both as strict. The swap test keeps its summary, and also demands that the task is open exactly when no `is_move` is deployed. It no longer demands that the task ends unaided, which no kernel can give both to a swap and to a
transfer. `may_drop` changes nothing that the third version's tests assert: a row that should have been followed and is dropped still shows in the count of deposits.

`nor_if_it_does_other_work_while_a_row_is_out_and_then_puts_that_back` went with [the fix that was undone](bugs/old-task-held-for-other-work.md). Its way is now among those that must be held back, keep their new field, and end after a `may_drop`.
An independent check found that this had dropped one demand, that the card is still frozen after it has been put back. That demand is restored, after the deploy with `may_drop`, and holds.
The test no longer demands that the task ends unaided, which no kernel can give both to it and to a sweep. *Otherwise it is as strict.*

## The simulator waits for a damaged batch to be mended after a vouch too

Seed 1799168654000636 with `--sagas`, at `f9b989a`, failed inside the simulator. A bit had been flipped in a batch in one replica's memory, which a replica notices only when somebody asks for that batch. Without a vouch, the
simulator asks, and waits until it has been mended. After a vouch it took the mending for granted. It now demands it there too (`World::agrees`), which is one more condition.
An independent check read it and every use of `agrees`. *It is stricter.* The one excuse that follows it still needs a stranded replica.

## Stale copies in TypeScript, and the console's orders

These verdicts are those of an independent check.

| Change | Verdict |
|---|---|
| The expected failure of `ts-stale-copy-smuggled` demanded an error at run time. Its handler is now in `mistakes/hidden.ts`, where the build must refuse that very line | *As strict.* The handler is the same but for its names, and can no longer be deployed |
| `messages.rs` lays the types of a package beside each file of mistakes | *As strict.* It still demands exactly the marked lines, with their words |
| The console's test of a resume and a rollback also demands a key | *Stricter* |

## A handover across a cut link

`lead_from_behind_a_cut` in `checks/promises` could choose, as one end of its cut, the present leader of the other end's kernel. It then demanded that this leader hand over to a follower that it could not hear.
*The test was wrong:* nothing promises that, and [the kernel went on](checking-the-promises.md#the-run-on-b6ab516). Such a pair is no longer drawn. Unless the lead moved by chance, it could not reach the calls that the fault is there to judge,
and every other pair is judged as before, with the same limits.

An independent check read the failed run's record, the documents and the code, and ran nothing. *The test was wrong, and the new one is as strict.*

- The order makes a replica lead "whenever it can", and its 200 says only that the map has it. Node 4 was 6,200 batches behind, and rightly not made leader. The other four served.
- Nothing untrue was said: node 4 was `catching_up`, and named the remedy, which is to mend the links. By reading, `crank move leader` would not report success. As [documented](../docs/operations/cluster.md), it waits
  until the link is back, or fails if healing undoes the order. Every five seconds it says that it waits, and to see `crank status`.
- Both clusters that have this fault always have a pair to draw. With five replicas any two kernels give one. With three, there would be none only if all four kernels were on the same three nodes and had four different leaders.
- No rule demands the handover after such a cut has healed, and none did before.

## An ack that hid a fork

The expected failure `kernel/lost_traces::a_message_is_listed_if_its_uncommitted_batches_had_the_ack_of_another` handed a kernel a batch that [no node cuts any more](bugs/uncommitted-ack-hides-a-fork.md). A story with nodes,
in `sim/src/stories/forks.rs`, replaces it and demands more.

An independent check found it *as strict*. The old test demanded exact balances and any incident. The story demands exact balances, exactly one incident that names the payment, and histories that replay.
It forces the same order with real leaders. The old batch cannot be cut any more: packets enter a batch only through `take_packet`, and those that a new leader has kept go through it again.

## A vouch without a gap lists requests

These demanded that a vouch which loses nothing lists nothing. No kernel can meet that and [list the requests that lost batches had answered](bugs/answered-without-a-gap.md), which matters more.

- `kernel/lost_traces::a_reopening_of_every_kernel_that_loses_nothing_lists_nothing` now ends in `stalls_nothing`. The request must still succeed. It must have exactly one incident, which says `this goes on` and why, and the other kernels none.
- The promise `incidents`, in the hard cases, now lets a kernel that was reopened list requests with those words, if they wait for no decision and have no hold. It now reads every page. The vouch at rest must still list nothing.

The author of that fix made both changes. An independent check found that *the old checks were wrong* in this one point: what survives is the same whether or not lost batches gave an answer, so they forbade a listing that safety needs.
The kernel's test is *as strict*, since it names the exact incidents. The promise is *weaker by just that listing*, and was tightened: such an incident must also name its call, be no older than a reopening of its kernel, and have no undo or repair.
It does not check how many are listed, or which. Their requests' answers and the books are judged as before, with no excuse.

## The Rust SDK's schemas

These verdicts are those of an independent check, which also ran the tests on the code before the fixes.

| Change | Verdict |
|---|---|
| The types of `schema::refusals`, and `Untagged` in the schema's own tests, have `#[data]` in place of their derives | *As strict.* The cases and what is asserted are the same, and they pass on the earlier code too. Enums without `#[data]` have tests of their own, under a stricter rule |
| The expected failure of `plain-enum-variant-misread` uses the new `Plain` | *As strict.* That is the old `Either` by another name, and the test fails without the fix |
| The expected failure of `mixed-keys-unsendable` calls `decode_sent` | *Stricter.* That is what decodes arguments. It also checks the value, and that a key which is no number is refused |

## TypeScript's stale writes

An independent check read 351b1c03: it only adds tests. The later fix of [ts-change-behind-a-getter](bugs/ts-change-behind-a-getter.md) keeps its expected failure's assertion, and adds cases.
It also lets the clock of the tests' host move as a handler waits, which no earlier assertion depends on.

These verdicts on 2b787222, 149527a8 and 3a9ff9e5 are those of an independent check, which read them and ran the tests.

| Change | Verdict |
|---|---|
| The clock of the tests' host moves by each wait | *As strict.* The replies come in the same order, and no assertion was changed. Waits that overlap are added up, so a test of those must not rely on the time |
| The expected failure of `ts-change-behind-a-getter` must now pass | *Stricter.* It keeps its assertion, and has ten more ways |
| The lists of handlers in `stale`, and `mistakes/refills.ts`, are longer | *Stricter.* Each earlier case and demand is still there |
| `savesTheFirstInRounds` takes its key from its argument | *As strict.* It writes the same row twice, and must still fail. Its first form had stood for one commit |

Their new actors made another test fail, which [had found a bug](bugs/ts-large-app-searches-every-crank.md) and is unchanged. That check also made the host answer a draw, which it had left unanswered.

## Flipped batches, numbered vouches and old tasks
## Long runs, the first run of a call, and the fuzzers

## The bound on waiting messages

These verdicts are those of an independent check.

| Change | Verdict |
|---|---|
| `flips::a_flipped_batch_that_no_peer_was_given_does_not_stop_a_group_that_needs_its_holder` begins with one more confirmed call | *Stricter.* It now also demands that call, and a second restart |
| The stories of `vouching` give each list and vouch a number, and one has moved to `vouching/late.rs` | *As strict.* The faults, waits and demands are the same, and the repeated vouch has the number of the first |
| `lost_disks` demands that a vouch without a list is refused | *Stricter.* Nothing else has changed |
| `new_fields` has the way `slow sweep`, and demands again that a card which is put back is still frozen | *Stricter.* The old ways keep their demands |

`read_errors::a_lone_replica_that_has_lost_its_manifest_replays_the_segments_that_were_set_aside` and the test of a confirmed batch with two flipped bits now share helpers with new tests. An independent check read both: *as strict*. Their steps and demands are the same.

The fix of [two-flips-stop-two-voters](bugs/two-flips-stop-two-voters.md) was undone, and two tests that came with it have changed. The case of two bits in the first row's test is now an expected failure of its own.
`flips::a_replica_may_restart_at_any_moment_after_it_has_dropped_a_batch` is gone, since no replica drops one. The tests that forbid a drop all stay.
An independent check read this, and ran `flips`. The case of one bit is *as strict*. The cases of two bits are *weaker, and rightly so*: they demanded what the undone fix did, and the bug is listed as open.
The expected failure accepts only its own last assertion. It leaves out the peer that restarts, which cannot be told from one that was rolled back, and the test of the remedy has that case.
Nothing can now make `has_dropped` true in these tests, but each also demands that the log is kept or that nobody leads. The undo is complete: the four source files that the fix had changed for it are as they were before.
| `tidewater load` sends settlements in doubt again [while it trades](bugs/doubts-outlive-their-keys.md) | *As strict* (read, and its tests run). A resend has the same key and meets the same checks as at the close. Each doubt has one owner, so it is entered in the books once, and a refusal still does not end it. Reads are then held to its outcome, which is stricter. The figures count only the first sending, so a run with no unknown outcome is measured as before, and any other bears more load than it counts |
| The simulator counts a first run towards a trade's legs, and not towards its harm | *Stricter* (read, and seed 60 run). The cranks are the same, so both legs are still demanded once. Fewer trades count as harmed, which only adds to those that must end |
| The fuzzers first try their inputs unbent, and `peers` has three more interventions | *Stricter* (read, and the fixed inputs run). No assertion was removed, and `export` draws as it did. Each old intervention is drawn half as often. The only kept finding is of `log`, so it still means the same |

That check changed one thing itself: the desks of `chaos` [repeat no call after its key's window](bugs/chaos-repeats-expired-keys.md).
Another independent check read that: *the first form was wrong, and this one is as strict*. An answer is noted no earlier than its outcome, so every remembered call whose key is still promised can be drawn.
`chaos` runs with the default window, which is those 15 minutes. No judge has changed, and a shorter run draws as it did.

| `lost_batches::a_reply_to_a_lost_task_decides_no_new_trade..` looks for the last number two bytes before the end of the head's record | *As strict.* Only the set-up changed. The favour that follows the number now takes one byte where it took thirteen, and the test still fails if the record has another shape |
| Two expected failures in `kernel/quotas` must now pass | *Stricter.* Nothing else in them changed |
## The compiler's working memory

`sandbox/tests/kept.rs` first demanded that a load keeps less than 1 MiB. It now demands that a large module keeps less than 1 MiB more than a small one. An independent check found that *the first form was wrong, and this one is as strict* about the compiler:
every module without a maximum holds 64 MiB of pristine memory, so the first could never pass. The second fails without the fix.

## The pardon for the root value

`bad_input::interludes` demanded that a write, two undos and then the root's write fail cleanly with both undos sent. That was [the bug](bugs/undo-sent-for-refused-change.md): the second undo may be for the change to come.
That order must now stall with none sent. The order that TypeScript now gives the same handler must fail cleanly with both, and four more must stall. An independent check read this: *as strict*.

## A stranded replica that is leaving

The simulator demanded that one vouch reopens a kernel whose only log, on a replica that is no longer wanted, goes on from a checkpoint that no replica has.
[No system can do that](bugs/stranded-while-leaving.md) without giving up the kernel unasked. The operator now gives that replica up and vouches again, and every demand then stands.
The new step is reached only where the seed would have failed, so no other seed's course has changed, and the excuse for a wanted replica is as it was.
An independent check read this: *the old demand was wrong, and the new one is as strict* wherever the documents promise a reopening. Like the old excuse, it does not ask why no checkpoint is left.

## Undos after a guess

`undo::the_undo_of_a_step_that_changed_nothing_does_not_leave_the_next_call_behind_a_failed` demanded that the undo after a guessed call is sent if its crank fails, or if the next call fails.
That was [the bug](bugs/guess-refunds-failed-charge.md): the same asks come from a handler whose undo stands before a call that had no effect. Those two cases must now stall with that undo unsent.
Every case must stall as before, and one more must leave nothing.
An independent check read this: *the two old cases were wrong, and the new ones are as strict*, though they accept a worse outcome for those handlers. They check the stall and the count, and not that the undo is listed.

## The order of a TypeScript list

Three forms of `post::no_message_overtakes_a_call_that_was_awaited_before_it` moved to a test that is expected to fail. An independent check read that: *not as strict, and no replacement*.
The fix that they tested [was undone](bugs/ts-await-is-overtaken.md#what-was-tried-and-undone), and its bug is listed as open.

## A third read at the home

`combined::tests` now answers one more read in each pass, and the TypeScript tests' host answers draws and requests. Independent checks read these: *as strict*.

## A loose undo before a call to the outside

One line of `outbound::a_call_goes_only_where_it_may_and_a_failure_after_it_says_what_may_be_left` demanded `failed` of a handler whose `ctx.undo` stands before its request. That was [the bug](bugs/idle-undo-covers-next-call.md):
the undo of an idle write before a payment with no undo looks the same. The line now demands `stalled`, and still that the undo is sent. The lines for `undo_with` still demand `failed`.
Two independent checks read this: *the old demand was wrong, and the new one is as strict*.

## Unread answers on a busy machine

`security::limits::a_principal_has_only_so_many_bytes_of_answers_unread` twice waited in vain for an answer to be withheld, on a machine with a load of over 100. It could not be made to do so again.
The likely cause is its set-up: the sockets can take in answers after the rest were withheld, which leaves room for good.
Two replacements were tried: to add streams, and to fill four anew. Independent checks found neither as strict, so the test is as it was, and may still fail on so busy a machine.

## Two copies of one disk

`members::of_two_copies_of_one_disk_the_one_that_ran_first_stops` demanded that a copy displace a running original, which was [the bug](bugs/backup-drill-stops-cluster.md).
The original is now paused while the copy starts, and must still stop once it wakes. `backups` covers an original that answers.
An independent check read this: *the old demand was wrong, and the new one is as strict*. Neither version asked why the original ended, so the test now demands that from its log.

## Rot in a file that was set aside

Seed 179 of the simulator failed once replicas [saved their hashes](restarts-and-builds.md), which changes the timing of every run. It rotted a file in `given-up/`, and then waited for a replica to mend it.
No replica reads such a file, and no peer has a copy of it. The simulator still rots those files, with the same draws, and no longer waits for them. Every other file must be mended as before.
Two of three drains now also take one or both steps of a clean stop before the same kill. An independent check read both: *as strict*. The only such files that an archive reads again end in `-unreadable`,
and those are still awaited. A drain that is killed at once is now a third of all drains. The simulator runs one build only, so it does not test a change of builds.

## Repairs, founding, cluster identity and the shared store

Read by an independent check.

| Change | Verdict |
|---|---|
| Tests that repair after a loss, and both random operators, give `accept_repeat` | *As strict.* With it the kernel does what it did before, and every balance and key is demanded as before |
| `nor_does_one_whose_first_attempt_has_only_asked_another_actor` is no longer expected to fail | *Stricter.* It keeps its steps, and also demands the refusal and the listed payment |
| Clusters in tests start with `--auto-init`, and permanent failures exit with 2 | *As strict.* Nodes may still found by themselves after every fault, which is the harder case. Each test demands one exact status, and the same words |
| The archive's tests say `Uploader` for `Courier` | *As strict.* A comparison after that renaming finds no line gone but imports |
| Stand-ins for a node answer the client's probe | *As strict.* The scripted answers and the demands are the same |
| Python's `a_call_is_refused_only_if_every_attempt_was` took a fresh call only for its first case | *It was looser, and no longer is.* A shared call is `unknown` once its key was read or one send was in doubt. Each of the four doubts now has a fresh call |
| The node tests' group can stop nodes, keep checkpoints and run other builds | *As strict.* Older tests use none of these. A restart now drops the earlier process's late runs, as a real one does |
| That group can also delay writes, for the tests of overload | *It only adds.* No older test sets a delay, and none has a changed limit or demand |
| `compile_bombs` starts with the counter app, since Tidewater nearly overran the test's 8 s | *As strict about the bombs.* The module, both limits and the demands on the refusal and the log are the same. It no longer shows, in passing, that Tidewater compiles within those limits |

## The rule for awaits

An independent check read these.

| Tests | Verdict |
|---|---|
| The reproduction `stale-write` | *As strict.* `awaits::` has both of its forms, also the write that equals the stored value |
| The stale writes of `stale.rs`, and five files of `mistakes/` | *As strict for an isolated method*, since the counter does not depend on the route. Nothing guards an overlapping one, as is meant |
| The digests and the limit of 4,000 rows | Their mechanism is gone |
| The getters of `stale.rs`, now `frozen.rs` | *Stricter* about lost changes. The cases of harmless getters are gone, since those now throw |
| `post::a_list_of_calls_and_helpers_is_sent_in_the_order_written` | *Stricter* |

## The rule for old code

An independent check read these.

| Tests | Verdict |
|---|---|
| The reproduction `rollback-drops-fields` | *As strict*, with and without `merge` |
| The reproduction `old-task-moves-and-blanks`, and the swaps of `in_flight.rs` | *As strict only without a `merge` that accepts the write.* With one, the fields stay under their key, as it declares |
| The moves and put-backs of `in_flight.rs` and `upgrades.rs` | *As strict.* They demanded that the fields follow the row. `new_fields::` demands that the task is held back with nothing lost |
| A row that is out while its task lacks room, ends or fails | No row can be out any more |
| A rollback frees a held task, and an unread row may be removed | *The old demands were wrong*: each lost a confirmed field |

That check also changed `added_splits::but_it_destroys_one_that_has_always_been_whole`, which demanded that old code destroys a confirmed coin. It now demands a failure, and success if the escrow is empty. That change has [a check of its own](#a-successor-a-deadline-and-a-faster-test-run).

## Repairs that may repeat

Seven kernel tests and one of traces now give `accept_repeat`, as do both random operators. An independent check read this: *as strict*. No assertion changed, and with that flag the kernel does what it did before.
The tests of a first attempt give no consent, so they also show that none is needed. `lost_tasks::nor_does_one_whose_first_attempt_has_only_asked_another_actor` keeps its demand, and adds the refusal.
No random run meets the refusal.

## The exact rule for undo

These verdicts on 2dc38efe, a5fdfcee, 4261f908 and 8185b743 are those of an independent check, which read them. It did not run the simulator or the promises.

| Change | Verdict |
|---|---|
| `lost_{doubts,together,traces,work}`, `backlogs`, `fetches` and `remedies` have the callee register each undo | *As strict.* The faults, waits and balances are the same. `remedies` no longer expects the undo of a stalled callee in its caller's list, since the caller never has it |
| `lost_{batches,tasks,replies}` use a call that times out, or a join, in place of a one-way message with an undo | *As strict.* The task still waits for a late end across the loss. Their converted cases no longer send a one-way message |
| `lost_books` expects 100 seats where it expected 110 | *As strict.* The old undo had no change. The hold must still be listed and ended |
| `regrets` and `typescript` | *Stricter.* Cases that could either be right or stall must now fail cleanly, with exact amounts |
| The tests of pairing in `undo`, and `bad_input::interludes`, are gone | *Rightly so.* Their handlers no longer build. `undo_property` demands the same of balances |
| `rewrites` lets a row that is only migrated stall a failure, and drops the cases of reordered members and of a rollback | *Weaker, by design.* The kernel compares no rows. It had also dropped its only case that must still be `failed`, a row with the same bytes, which is back |
| The ten reproductions, in `undo_cases` and `deliveries` | *As strict or stricter.* Most scripts demanded only that no money moves, and the tests name the outcome and the incidents. Three of them are `stalled`. `ts-undo-runs-out-of-fuel` keeps its 60 lines with a larger catalog, but runs on the tests' host and not on a cluster |
| The simulator's sagas have new forms | *Stricter.* A script needs no pauses to count as one that must not stall. One with a one-way message may now stall, as the rule says |
| The planted bug `undo-taken-for-wrong-call` gave way to `forgotten-undo-called-failed` | *Not the same kind.* Its code is gone, but no planted bug now sends an undo too often. `undo_property` catches such a bug |
| The promises' teller and clerk, and promise D21 | *As strict.* The judges are unchanged, and each step must still be undone once. No undo there makes a call any more |
| The cluster test's `regret` must now stall | *A different case.* It now has no undo. `a_saga_refunds_only_what_it_has_charged` still demands `failed` of a call that has one |
| Twenty TypeScript undos may take 4 times the fuel of one, and not 2 | *As strict where it held.* `untouched` keeps 2. The 4 is for `looked`, which was an expected failure at 9. So that old bound is still not met, but the test fails if the fields are encoded again |

## A successor, a deadline and a faster test run

An independent check compared these with c45a34cd. The verdicts are from reading: it built and ran nothing.

| Change | Verdict |
|---|---|
| In `slow_leader`, node 3 takes over where node 2 did | *As strict.* The leader picks the follower with the least measured lag. Their disks are alike, so either is right. The slow node still gives way, stays back and leads again, at the same steps |
| `added_splits::but_it_destroys_one…` is reversed, in c06b3733 | *Stricter.* The old demand lost a confirmed coin, which must now survive. An actor with an empty escrow must still be destroyed after its hold has ended, and the coin in its field shows that it was |
| `a_call_is_not_run_if_its_deadline_passes_in_the_queue` is gone, with its rule | *As strict.* Both came after c45a34cd. `date.rs` and the story `suspended_leader` are exactly as they were then, and the manual no longer makes the promise |
| `cargo xtask test` runs its steps side by side, and builds the apps once | *As strict.* Every earlier step still runs, and each failure fails the run. The two nextest filters are exact opposites. No test starts unless every app has just been built |
| A test in one process counts as hung after 45 minutes, and not 15 | *Looser in time only.* A hang still fails, but a test that takes 40 minutes now passes |
| Cranelift, `regalloc2`, `wasmparser` and Wasmtime's translator are built without debug assertions and overflow checks | *Weaker.* The same tests run, but a module that trips only one of the compiler's own checks no longer fails them. That matters more now that the optimiser is on. The project's own crates keep both kinds of check. **This change was therefore undone** |

It also read 72540449, which keeps a member that came back from saying `serving`. No test changed. The new flag affects only the status, and a restarted node cannot say `serving` before a verdict. Three remarks, none reproduced:

- A leader that is deposed while it is away does not assume that it is demoted, since `leave_office` resets the silence before that is looked at. It may say `serving` until the first verdict comes.
- A verdict from before the demotion that arrives late clears the flag, until the next one.
- `Verdict` has a new field, but `PROTOCOL` was not raised as its comment asks. That is harmless only if no earlier build of protocol 7 is in use.

## The kernel's escrow, one rule of admission and slow leaders

An independent check compared e4e9a1ed with 98b8e31a. Its verdicts are model-labelled. They rest on reading, unless they name a run.

### Weaker

| Change | Verdict |
|---|---|
| `surges::work_is_as_usual_two_seconds_after_a_stall` is expected to fail, in 3f95ea55 | *Weaker, and no replacement.* Its workload, seed and limits are the same, and [the bug](bugs/slow-to-recover-from-a-stall.md) is listed. But what guards recovery now is a twin that allows 6 s for 2. The expected failure accepts any slowness after any of the three stalls, so a worse one goes unseen. Both are newer than 98b8e31a |
| `lag.rs`'s `frequent_stalls_count…` gave way to the tests of `speed.rs`, in f15878ad | *Weaker, and it hides a loss.* A leader had to give way if one in 80 of its 1 ms writes stalled for 30 ms, since each write counted for as long as it took. `Speed` takes a plain mean, which is 1.4 ms there, and gives way only above 5 ms. So by arithmetic such a leader now stays, and no test has that case. It costs time, and no answer. The remedy is to weigh the syncs in `Usage` as before. *Since restored:* each sync counts for as long as it took, and the test is back in `speed.rs` |
| All of raft-engine's debug assertions are off, in 953cd35b | *Weaker.* About 35 go for the sake of one, among them those on its index of entries and on the state of a write. The one, in `purge_to`, is harmless as claimed: it only counts spare files, and a release build never had it. Cargo cannot turn off just one, and with it a correct run can panic, so this stands. A mended raft-engine would end it |
| `split_firms::a_restored_cluster_finishes…` waited for a `change` in place of a `reply`, in 8b4e1083 | *It was weaker, and no longer is.* No reply was known to be between kernels in the export. One more trade, of two whole firms, now has its reply there, and must settle once with exact balances. It passed in its one run |
| `lost_destroys::a_change_that_waits_at_the_home_through_a_destroy…` now has the change made before the destroy | *Weaker.* The new demand is right, since a change is now woken at once. But `change_for_branch` still guards against a destroy during the wait, and this was the test of that. No other was found, nor a proof that it cannot happen. <br>*Restored* by `escrow_guards::a_change_that_waits_at_the_home_through_a_destroy…`. It can happen: the end of a recovery wakes a handler that merges and destroys before it wakes the change |
| `twins.rs` is gone | *Weaker in part.* There is only one protocol now. But nothing compares the two SDKs' escrow asks byte for byte, on random amounts near both ends of the range. The kernel's tests run both languages on chosen cases. <br>*Restored in part* by the kernel's `twins.rs`: 8 seeds of 300 random orders, with edge values, must give the same answers and the totals of an independent sum, and exact accounts after a last merge. It compares no asks, nor each part's rows, which differed between the languages in its first runs, presumably since turns go by fuel. It found that a deposit of 2^63 or more was a panic in TypeScript and an overflow in Rust. Both now refuse it as an overflow |
| `false_books` and `bad_input` no longer forge the escrow's rows | *As strict about forgery*, which must now be refused. *Weaker in one point:* `view_branch` still limits a branch's result, and no test reaches that limit. <br>*Restored in part* by `escrow_guards::a_branch_gives_no_result…`: after 2.5 MB of names the result is within 1 MiB, and a read has them all. A branch leaves the rest to the home, so without forged rows no way was found to the refusal at 2 MiB, which stays untested |
| The model's `NeedlessWait` judges wakes | *Slightly weaker.* While any change is woken, or for one that waits for a merge, it demands only that some message is under way. It also judges only the asset that the change is listed under. It newly catches a lost wake. <br>*Restored in part:* `check_wait` now also judges while changes are woken, leaving out only the rights that those need. Waits for a merge, and a change's other assets, are judged as before |
| `dead_and_restart_of_five` waits a second longer before `start n5` | *Looser in time only.* It failed, and its timing was changed. The demotion may come 5 s after the restart of n1, where it had 4. The 2 s after the start of n5, and every line, are the same. The old time held only if n1 won the election |
| `examples::a_flash_sale…` waits for the split | *Looser in time only.* The split had to be there when the 1,000 orders ended, which was a race. It must still come by itself, with no more orders |
| `views::a_queue_that_is_full…` lets 51 to 54 finish, and not just 51 | *Looser* about the bound, by three. *Stricter* about its subject, since the neighbour's own call must be among them |

### As strict

| Change | Verdict |
|---|---|
| The rest of the escrow's model | *As strict.* The rules for ownership, rights, holds, refusals and reads are the same, and no size that remains has shrunk. `RefusalHadEffects` and the pages of a split went with their mechanisms. It has two more rules and two more mistakes |
| `a_split_spreads_a_branchs_rows…` is replaced, and `lost_books` borrows where it waited for pages | *As strict.* A split must now write no row for an unused asset. The branch must still trade without its home, and the losses and balances are the same |
| Two tests of TypeScript that lacks the fuel for a part's message | *Stricter.* The same steps must now succeed at once, with nothing lost |
| `traffic` and `settlement` read with `combined` | *As strict* about every amount. They no longer show, in passing, that those firms stay whole |
| `placement`, `security::branches`, `live_history`, `garbled`, `fairness`, `joins`, `divergence`, the clock's tests and the simulator's judges follow new names and layouts | *As strict.* Each refusal is still demanded with one exact code, and `divergence` must still find the value that it corrupts. The garbled asks come from a type without an escrow, so they do not exercise the books |
| `each_lie_is_caught` stages a lie again if a request was given up | *As strict.* It chooses the run by `unknown` and not by the verdict, and fails after three such runs |
| `compile_bombs`, `bench/small` and `bench/network.py` wait in their set-up | *As strict.* The waits end before the bomb or the fault, and no demand changed |
| The stories `demoted_and_wiped` and `slow_leader` | *As strict.* The steps are the same, and so are the states. One status knows of a later membership, and the other of two equal followers takes over |
| The simulator's surge, and its reports of syncs | *Stricter.* The surge is drawn after the old course has ended, and `run_estimates` is 0 in every seed |
| Four expected failures must now pass, in `awaits`, `new_fields` and `builds` | *Stricter* |
| The tests of `hog.rs`, of the old credits and of the SDK's reader of rows are gone | Their code is gone. Admission has new tests in `overload` and `surges` |
| `Depot` has a field of no plain type | *As strict.* It keeps an encoding as dear as it was, which is the test's yardstick |
| Eleven planted bugs were renewed | *The same bugs*, and all 35 patches apply. None was run, so it is not shown that each is still caught |
| Tests take machine code from the cache on disk | *As strict.* An entry is bound to the program, the module and the settings, so replay at another optimisation level still runs other code |
| `.config/nextest.toml` and `cargo xtask test` | *As strict.* Only priorities and the order changed. Every step still runs, and Clippy still fails the run, though at its end |

## Lost disks, and a quicker start

An independent check, by reading. Model-labelled.

| Change | Verdict |
|---|---|
| Four places in `lost_disks` wait for a checkpoint before nodes are killed, in f2692533. Two tests had failed without it | *As strict.* They deleted a log and assumed a newer checkpoint beside it, for which nothing promises a deadline. The kills came half a second into trading, and a checkpoint may now be spread over three. No assertion changed. A kill before that checkpoint is no longer tried by chance |

## The exact rules for undo and awaits, and exit statuses

An independent check, by reading. Model-labelled.

| Change | Verdict |
|---|---|
| The kernel's `twins.rs` first compared each part's rows after every order. Its author took that out when it failed, before c905ca19 | *Weaker than that draft, with reason.* Which part makes a change depends on turns, and so on fuel, which differs between the languages. Answers and totals are still compared after every order. The draft was never committed, so its failure could not be examined. <br>*Restored in part:* rows are compared after every order at which a shop is whole |
| `regret` in the cluster's `typescript.rs` must be `stalled`, not `failed`, and pays `sink`, not `b`, in 4261f908 | *It was weaker, and no longer is.* `stalled` is right, since a caller can no longer attach an undo, and `charge` still demands `failed` with exact balances. But no balance that `regret` touches was checked any more. The sink must now have gained exactly 5. The two cases that went used forms that no longer build |
| `bad_input.rs` demands the status 2 for another cluster's or node's folder, in b4fedb67 | *As strict.* Each case still demands one exact status and the same words. The changelog has the new status |
| `outbound.rs` registers a step's undo in place of a loose one, in 2dc38efe | *As strict.* The same two requests must arrive, and the outcome must be `stalled`. 7bd3d4f4 only made its helpers public |
| `troubles.ts` marks three methods `@overlapping`, in 5561c882 | *As strict.* They would not build without a mark, and this one keeps what they did. No statement changed |

## Keys on disk, the table of shares, and fewer packets

An independent check, by reading. Model-labelled.

### Weaker

| Change | Verdict |
|---|---|
| The escrow's model lets the home's right to spend be short by one share while a branch is between pages, and lets a merge rest | *Weaker, with reason.* A branch's first rights now come with its last page. The slack is that one share, at the home, in that stage alone. All rights must still add up exactly and no amount may be negative, so an overspend still fails. A merge may rest only while its timer is set |
| `bench/kernel/tests/budget.rs` records 85,600 and 86,300 fuel, not 81,500 and 82,300, in 343551a7 | *Weaker by 5% in fuel*, and stricter by 4% in instructions. A settlement now emits an event. The old limits would have held |
| The simulator's judge of losses reads only the kind of a message between parts, in 2dd46f7d | *A little weaker.* Every readable message is classed as before. But one that is not CBOR at all now counts as bookkeeping, where it used to end the run. It has since been made to [end the run again](#cancels-transfers-202-and-shorter-fences) |
| The console's page of a fresh branch must show its status, not its cash, in b358444e | *A little weaker.* Such a branch no longer has an account, so this test no longer sees one on a branch's page. A trade at the branch would restore that |

### As strict

| Change | Verdict |
|---|---|
| In the story `suspended_leader`, n5 leads in place of n4, in 9e75bb10 | *As strict.* The script is the same, and one exact output is still demanded. Its point is that the woken n1 does not lead and that batch time is 0 s late, and both hold. Nothing promises which of the others wins |
| Half of the simulator's shapes report contention | *As strict.* No draw was added, so each seed has the faults that it had, and the judges are the same. Those seeds no longer try the uncontended paths |
| `slow_links` installs at twelve moments; `surges` may take another seed | *Stricter*, and *as strict*. The old moment is the first, and the seed is still 0 |
| Three expected failures must now pass, in `surges`, `given_up` and `awaits`, and two seeds are back in `failed-seeds.txt` | *Stricter* |
| The model's `THIN` need not reach `Grant`; `LentAhead` has a new meaning; the usual size of a change is held at 0 | *As strict.* A second size must reach `Grant`, and there are two further sizes, a rule and a mistake. The size only chooses which assets are in the table, and both cases are still reached |
| `a_wide_actor_that_is_used_widely…` is replaced | *Stricter.* The branch must trade without its home at once, in both directions, and must still fail to for an asset that it was not lent |
| `a_burst_of_credits…` opens two items with 1,000; `lost_books` runs a second time; a TypeScript branch has 4 rows | *As strict.* The two items again begin with no room, which was the point, and a third is in the table. The first run of `lost_books` is unchanged, and the count is still exact |
| Tidewater's tests have a window of 16,384 messages, in 8d01d755. One had failed without it | *As strict.* It measures cost at 10,000 holds, which it could no longer reach. No assertion changed. The new refusal has its own test in `outages` |
| The chaos tests follow feeds, look keys up and damage the index | *Stricter.* The other files are drawn as before, since the index has dice of its own |
| `security::routes` allows clients four new routes | *As strict* for every route that there was. A firm's list of actors must be exactly its own id. That route is not tried with the third token |
| `a_disk_that_fills_at_any_step…` tries 90 steps, not 60 | *Stricter.* The old ones are among them |
| `a_piece_that_no_peer_has…` damages a piece of records | *As strict.* There was no other kind before. The story `keys_on_disk` mends files of keys |
| `a_full_page_is_written_once` counts bytes | *As strict.* They are the same 50 pages, and the second checkpoint's limit stands |
| The tests of `hot_actors` and of the pacer have new numbers; `cuts` lists one more open call | *As strict.* Each follows a new rule, and is still exact |
| The kernel's test cluster passes over batches up to a seam | *As strict.* The seam is 0 in every earlier test. The hash in a receipt from before one is not checked there |
| `mimic` and `isolation` step over a byte; `clients` runs past reads at normal priority; `tokens.test.js` lists a new view; `layers` has 23 folders | *As strict*, and the last is stricter. No demand was dropped |
| `bench-kernel` has lost `lone-keys`, and two runs name the old window | They are measurements, and demand nothing. Those two runs say nothing of a day's keys |
| Eight planted bugs were renewed | *The same bugs*, and all patches apply. None was run |

## Cancels, transfers, 202 and shorter fences

An independent check of every line that a test, a judge or a golden file has lost since 222e0743. It is by reading, unless a row names a run. Model-labelled.

### Weaker

| Change | Verdict |
|---|---|
| The simulator lets a call that wants its result end as `Saved`, in 2d8164f3 | *It excused too much, and now excuses less.* Any such answer passed while a node had a quarter of its places in use, which may be two. It must now also come just as another operation arrives. The 2,500 seeds in [simulator.md](simulator.md#on-the-kernel-with-cancels-and-transfers) pass with that (run). The answer itself is checked against the log, which `Unknown` never was |
| `checks/promises` takes an unasked 202 after 2.9 s | *As strict* for single calls. A batch's line is timed by the whole batch, so an early 202 beside a slow line would pass. Chaos and the simulator time each call |
| A trace with four threads may make four restores, not three, in 5211135d | *Weaker by one restore, with reason.* That is the forecast's. The count is still exact, one thread must still make three, and the limit on batches stands |

### As strict

| Change | Verdict |
|---|---|
| The judge of losses, in d1bfd207 | *Stricter.* A message that is not CBOR ends the run again, and every other is classed as before |
| Chaos takes an unasked 202 after 9 s; its unit test of a 202 without a majority asks for one | *As strict.* That answer was a 504, which promised nothing. Now the call may not be lost, and must end |
| `http::a_call_that_outlasts…`, the second round of `stories::outages`, and `links::a_stream_that_is_stuck…` expect "saved" for "unknown" | *As strict.* Each is exact about the stronger answer. The first may ask again after a 504, and also demands one request id |
| `two_damaged_replicas_mend_each_other…` damages pieces of records, in e27f4cfa. It had failed | *As strict.* The first two names had become files of keys, so its set-up no longer kept either replica from loading. No demand changed. Files of keys are damaged in `the_scrub_finds_and_mends_any_file`, but only on one replica |
| The escrow's model has lost its share of slack, and must reach `ShareAbsorbed` for `Overdrawn` | *Stricter.* An overdraft now breaks a rule |
| `surge::a_scarce_asset…` allows 24 ms, not 40, and has a second run that splits | *Stricter.* The second run bounds deliveries, and no time |
| `branches::a_split_firms_totals…`; `packages`; the tests of `crank upgrade` are never skipped | *Stricter.* Totals and the old program are now always demanded |
| `security::routes` lets clients post a cancel | *As strict* for every route that there was |
| `combined/tests.rs` gives the leaders' early words, and has leases of 25 and 140 ms; `suspended_leader` ends with n4; the cases in `speed.rs` | *As strict.* Each follows a new rule, and is still exact. One burst must still move no lead |
| `undo_property` is in functions; the apps of the tests have more types and methods | *As strict.* The old seeds make the same draws |
| The recordings of format 5 are converted with their own key window | *As strict.* No demand changed |
| `checks/adapted` is gone | *As strict*, since CI never ran it. The tests that its five bugs name all exist. They are of single parts, where the scripts started clusters |
| `checks/promises` takes `cancelled` for a trade or a saga | *As strict.* It needs a cancel that got 200, and then demands no effect |
| The client's tests of the throttle and of hot actors have new types | *As strict*, with the same numbers |
| The simulator's clients take `too_late` and `already_ended`, and `--probes` passes over the two probes of cancels | *As strict.* Only a cancel gets those answers, `judge/cancels.rs` judges them, and `seeds.rs` demands both probes |
| `closes::a_trade_that_stays_open…` replays at normal priority; tests name the pages' new paths | *As strict.* No demand was dropped |
| The generator's bursts are 500 µs apart, not 150 | *As strict.* Waits still count from when an order was due |
| Two planted bugs were renewed | *The same bugs*, and both are found (run) |

## The last changes before format 6 froze

An independent check of 0da72945, and of the changes to code and tests from 668667d4 to 52b17e8d, but for the new recordings. It is by reading. Model-labelled.

| Change | Verdict |
|---|---|
| `a_secure_folder_with_a_gap…` waits until every node has the same first segment, in 94113f37. It had failed | *As strict*, since no demand changed. The conversion walks back by digests to batch 0, and fails at the first segment that nobody has, so it cannot miss a gap. The failed run must have had none. Why it had none was not checked: its folder was not seen |
| The drill for divergence passes over the escrow's own rows, in 0da72945. Chaos had failed | *The test is as strict, but its fault is narrower.* A replica that finds such a row malformed is right to halt as damaged. Chaos still demands a reported divergence. No drill now garbles those rows, so that halt has lost this cover, and deserves its own test |
| `overload.rs` has a new test, and shares `is_refusal`, in 3e49a0b0 | *Stricter.* The late 429 is true: that attempt was never logged, and a door passes it on only if no earlier try may be saved. The story of the stall is unchanged |
| `format_upgrade::feeds` demands 410 for an earlier time, in c0b6869e | *Stricter.* No cursor that a node sends has the form of a chosen time |
| The alerts have a case for `CrankStreamStuck`, in a4085b93 | *Stricter.* It feeds the rule made-up series, so it does not try the gauge |
| `withheld_calls` has a key from a fast clock, in 52b17e8d | *Stricter.* It also demands that a later key's call is sent |

## The proxy of the full check

0a05b425 gives the proxy of `checks/promises` one event loop in its own process, after [`meddled` had stuck twice](checking-the-promises.md#the-run-on-94113f37).
An independent check read it, and ran the old and the new proxy between small loopback servers. Model-labelled.

*It is as strict, but for one narrow case.* No rule, limit, workload or seed changed. Both proxies hold bytes and a close until the heal, cut one way alone, break old and new connections,
and delay one direction at its full rate and in order. A held link pushes back after about 3 MB in both, and the links of the hard cases push back in neither.

*It is weaker when a sender resets its connection while the link is held,* as a killed node may. Of six small writes, the old proxy delivered all six late, and the new one only the first three,
since asyncio's reader drops what it has buffered at an error. The same happened after a close with bytes held both ways, where the old one delivered all six in two tries, and none in a third.
So the ordinary clusters may see fewer late messages from a dead node. The links of the hard cases still deliver all six.
The proxy now takes a reset for an end, and the same script shows all six. After a close with bytes held both ways it still gives three. Nobody else has read that last change.

On Python 3.11 the new proxy also prints a harmless traceback if it ends with a connection open.

## The first fixes under rules 3

An independent check read the changes to tests in 35c6e451..b2875323, 35c6e451..4204cfd6 and 25b64be3, and ran none. Model-labelled.

- cli outbound `a_call_that_the_lost_cluster_has_made_is_not_unsent_after_a_restore`: stricter. Same last assertion, and the call must first be listed as withheld.
- backlogs `the_messages_that_requests_send_at_a_reply_are_bounded`: rightly changed. No longer expected to fail; same bound of 550, counted from the real messages; each other request must fail for that reason, with no incident. (No lower bound: it would pass if all failed.)
- cuts, helper `open_trades`: rightly changed. It is the server's new rule for a first close; its users' expected lists are unchanged, but for the next.
- cuts `a_timer_or_a_failed_call_from_before_any_change_opens_no_trade`, now `.._is_only_suspect`: rightly changed. The old assertion stays (no open trade). That such a cut may close was bug K20.
- cuts, helpers `cut`, `at`, `advance_to`: as strict; the assertions only moved.
- fetches `a_call_may_be_a_repeat_if_its_request_is_older_than_the_last_restore`: rightly changed. All four assertions stay, and one is added. The two "is no repeat" now hold only once the withholding is ended (K14, K16).
- fetches `a_call_may_be_a_repeat_if_its_key_was_made_between_the_cut_and_the_restore`: it lost cover. Same assertion, but it runs with withholding on, where any UUIDv7 up to 15 minutes after the restore is marked. It no longer reaches `Withholding::Off => made < restored` in door.rs with such a key. It now ends the withholding first.
- fetches `a_call_may_be_a_repeat_if_its_own_kernel_and_its_callers_have_both_lost_batches`: as strict; consent added.
- fetches `a_call_may_be_a_repeat_if_lost_batches_may_have_gone_on_with_its_request`: as strict; consent added.
- format_5 `an_old_task_that_fails_lists_its_undos_and_sends_none`: rightly changed, as its story ("relics") had a loss. Same amounts.
- format_5 `incidents_can_be_mended_and_decisions_and_settings_stand`: likewise. Neither asserts the refusal without consent.
- lost_nothing `a_task_that_waits_for_the_outside_goes_on_and_is_listed_whatever_lost_batches..`: rightly changed; consent added, same results and listing.
- lost_nothing `a_task_that_calls_the_outside_after_an_overdue_sleep_is_listed_and_one_that_s..`: as strict. Consent comes at 60 s, before the 90 s sleep ends, so that call must still go out by itself.
- lost_tasks, helper `mend` (all its users): rightly changed (K17); same counts, so the repeat must still be recognised under consent.
- lost_tasks `nor_does_one_whose_first_attempt_fails_at_once`: rightly changed; same counts.
- lost_tasks `nor_does_one_whose_first_attempt_has_only_asked_another_actor`: rightly changed; only the first attempt consents.
- lost_tasks `a_lost_call_is_made_again_in_its_senders_name`: rightly changed; same assertion.
- lost_traces `a_message_that_is_delivered_again_is_listed_if_it_calls_the_outside_and_a_lat..`: stricter; one call is open before consent, two after.
- lost_traces `a_message_is_listed_if_both_of_its_ends_may_have_lost_it`: as strict; consent added.
- withheld_calls `reads_and_new_requests_go_out_..`, now `reads_go_out_..`: rightly changed. A POST under a text key going out was K14. That a later new request goes out is still checked, in the fast clock test and in lost_repeats.
- withheld_calls `a_cluster_that_lost_nothing_in_format_5_withholds_nothing`, now `a_cluster_that_lost_nothing_withholds_nothing`: rightly changed, since every restore now withholds.
- sim, operator after a reopening: rightly changed. No demand or limit changed. It always consents.
- lost_work `flood`, bank `ledger.rs`, memory.rs: visibility or additions only.
- members `of_two_copies_of_one_disk_the_one_that_ran_first_stops`: rightly changed. Same assertions; the old set-up (a copy of an earlier start) must now be refused, which the new test of a left-behind folder comes close to.
- stale_maps `a_replaced_disk_takes_its_place_back_..`: as strict; `take_place` goes straight to `come_back`.
- audit replay.rs, helper `restore`: as strict; one more argument.
- format_upgrade `an_export_that_was_cut_under_load_can_be_restored`: stricter; additions only.
- absences `wait_until_forgotten`: visibility only.
- clients `the_python_wheel_is_typed_and_outlasts_killed_nodes`: stricter; additions only.
- clients `the_npm_package_is_typed_and_outlasts_killed_nodes`: stricter; additions only.
- server http/key.rs, unit test: stricter; one more assertion.
- node beat.rs, unit test: one line added, no assertion changed.

## The fixes to stored values, exports and nodes

Two independent checks read the changes to these tests in 4070f568..2d88825a, and ran none. Model-labelled.

- json `what_json_lacks_is_spelled_out` (4af67a4e): rightly changed. The case NaN -> `null` asserted the bug; `a_float_that_is_not_finite_does_not_pass_for_null` now requires a refusal, and the old spelling from the lossy writer.
- typescript `post::no_message_overtakes_one_that_was_sent_or_awaited_before_it` (4af67a4e): stricter; it gains the way `looked` and loses none.
- typescript `post::a_request_is_not_sent_with_less_than_its_body_holds` (4af67a4e): stricter; it gains the body `private`.
- typescript `values::values_of_every_kind_of_type_come_back_as_they_were` (4af67a4e): as strict or more; three more leaf types, none removed. The seed is the same, but the longer list draws other nested combinations than before.
- typescript `mistakes/lists.ts` (4af67a4e): stricter; five more required errors and one more list that must pass, with the old lines unchanged.
- typescript mock host `actor.rs` (4af67a4e): as strict; it only learns to answer `EndCondition`.
- kernel `new_fields::an_old_task_is_held_back_until_the_migration_says_what_becomes_of_the_new_fields` (cf1d0c0c): rightly changed. Four ways that move a row must now stay held under a bare `merge` (letting them go was K1), and still must finish under ALLOW_REMOVAL with the same final assertions. Their note may name ALLOW_REMOVAL only if it also says "copies or moves".
- kernel `schema::tests::state_may_gain_an_optional_field_wherever_...` (cf1d0c0c): as strict; only the arguments of `Outline::of` changed.
- 2c034b14, audit replay `an_export_takes_only_segments_that_join_the_latest_checkpoint`: rightly changed (K10). The export is now short instead of failing. It must name the batches, leave out the rival segment, and hold only files equal to those of the true history.
- acab4525, sim `Nemesis::vouch` (every seed): rightly changed. The operator also vouches for a kernel whose wiped nodes were a majority of a possible list of voters, and only if one of them says `shut`. No judge, limit or seed changed. Such a kernel now counts among those that may have lost batches.
- 8d75a693, sim `Sharded::new` and `World`, node tests' `Group`, server `peer/tests.rs`: as strict. Each answers the new inquiry with "nothing known", the weakest case. (So no seed reaches the state `Inquiring`, or a proof of loss.)
- d53b6a1f, sim `Sharded`: as strict; it only routes a new event.
- 8cc572da, storage tests' `Group`: as strict; it now records a report that it ignored.
- be45d421, storage halts `the_history_shows_a_repair_when_the_manifest_is_damaged`: as strict; the same two assertions, on the set in which the report is kept.
- ea05f3f6, cli incidents `dead_letters_and_stalled_tasks_are_listed`: stricter; one check is added.
- ae557af8, node tests' `Group`: as strict; the backlog is off unless a test sets it.
- 33575216, server `addresses_that_cannot_work_together_are_refused`: stricter; `Ok(())` became `Ok(None)`, which also forbids a warning, and one case is added.

## The fixes to undos, pauses and clients

An independent check read the changes to these tests. Model-labelled.

- kernel `new_fields::an_old_task_is_held_back_until_...` (32257927): **weaker** than in 2d88825a. "slow swap backwards" has left `COPIES`, so a bare `merge` must now let that swap go, and the freeze stays on the wrong card. That is the open part of K1, and what 4070f568 demanded. It is the price of not taking an update in place for a copy. Three ways stay held, and not four as said above.
- kernel `cancels::a_trade_can_be_cancelled_until_its_second_firm_has_been_asked`: as strict. The contract's kernel is cut off until it has admitted the trade, so that it has not heard of the pause. No assertion changed.
- kernel `cuts::transfer`: as strict. The pause now follows the admission. The same assertions still require the books 90 and 100, and an open call.
- kernel `lost_batches::a_reply_to_a_lost_task_decides_no_new_trade_...`: as strict. Each seller is paused after its trade's admission, and it now also asserts that both trades wait.
- kernel `lost_books::slow_trade` (three tests): as strict. The pause follows the admission. The set-up does not assert that the trade waits, but the third test could not get its stall otherwise.
- kernel `lost_books::the_second_leg_of_a_lost_trade_...`: as strict; the same change of order, and the same books are required.
- kernel `pauses::the_pause_of_a_whole_firm_pauses_no_vat_of_another_kernel`: as strict; only renamed.
- kernel `undo::undos_that_do_not_fit_...`: stricter; it also requires the stall's words.
- kernel `successors`: as strict; two tests are added, and none changed.
- kernel `awaits::a_send_to_its_own_actor_arrives_...`: rightly changed. It demanded that a forward write after a stale read, which is `forward-escapes-isolation`. It now requires a conflict, and an exact count that shows that the send arrived.
- kernel `lost_destroys::a_change_that_is_taken_back_after_a_destroy_...`: rightly changed. `failed` with an undo that was never made is `undo-dropped-after-destroy`. It now requires a stall, and one incident with one failed undo. The successor's seats are checked as before.
- kernel `stormy_shops::an_undo_leaves_alone_the_successor_...`: rightly changed, from `failed` to `stalled` for the same reason; the check of the successor is the same.
- cli `closes::a_trade_that_stays_open_fails_a_close_and_is_listed`: rightly changed. A trade with a paused firm is now refused, so it pauses a branch. All assertions are kept. They now concern a split seller, and no longer a whole one.
- cli `levers::the_hottest_firm_is_found_paused_and_resumed_...`: rightly changed. Its lane came from trades that were admitted after the pause, which was the bug. It now pauses again until it catches one under way. Only the set-up repeats, within the same limit, and the checks of the books cover every round. It does depend on a race.
- cli `client_cases`: stricter; three cases are added to the nine. The stand-in reads a body to its end, which changes no expected outcome.
- cli `stuck_feeds::a_feed_ends_at_a_node_that_hears_no_leader`: stricter. It reads at a node that has an index, which the bug needs. No case is left for a node without one.
- cli `stuck_feeds::open`: rightly changed, and a little more lenient. A broken connection now ends the lines, where it used to panic. Every caller requires some line, so silence still fails. Only `the_cursor_of_a_quiet_feed_...` tries again, after its clock has jumped by two days.
- cli `testing/purse.ts.txt` (67528d5b): rightly changed. It demanded that old code drop a stored null, which is K13. The blank card now has no owner, like its Rust twin, and no assertion changed.
- sim `outside`: stricter. No payment may be made twice, and a second sweep forces a loss. Seeds and limits are the same, though the new draws give each seed another run.
- sim `Operator::face_loss` (every seed with a reopening): stricter in what it judges. Half of the operators now refuse every repeat, so only half as many seeds try consent. The new draw changes the operator's later choices. No judge or limit was relaxed.
- sim `planted/checkpoint-omits-lanes` and `rejoin-trusts-own-members`: as strict; the same bugs, planted in code that has moved.
- cli `keys::the_rust_client_of_format_5_...`: stricter; one more case.
- cli `security::readers::no_route_may_be_cached_...`: stricter; it tries every method, with the same checks of each GET.
- storage `a_store_that_was_moved_gets_what_was_pruned_after_the_copy`: stricter; the fetch is first cut short, and the final comparison is the same.
- typescript `stores::a_condition_holds_once_...`: stricter; it tries a new actor as well as a stored one.
- typescript `trials` and kernel `bank` (apps for tests): as strict; they gain a field, a branch and statements that only new cases fill or take.

`split_firms::a_restored_cluster_finishes_the_trades..` had a trade admitted with a firm that was already paused, which is now refused. The trade is now admitted first, behind a cut.
No demand changed. Nobody else has read that change.

## A paused payee, a quoted key and the list of promises

An independent check read these changes in 96095e44..158fbf7c, and ran neither test. The lists were compared by a program. Model-labelled.

- cli `split_firms::a_restored_cluster_finishes_the_trades_recall_and_merge_that_were_between_kernels` (0f654002, 158fbf7c): as strict. The old set-up had a sale admitted after its payee's pause, which is the bug `paused-firm-takes-new-trades`. The sale is now saved behind a cut, which must give 202, and the payee is paused before the cut heals. The test still waits for the payer's hold, and still requires all six messages between kernels in the export, the sale's `reply` among them, so a sale that slipped past the pause would fail it. No assertion, limit or amount changed, and the sale is still repeated under its key after the restore. The second commit has the new cut deliver what it held back; the old test had no cut there, and the later cut is unchanged.
- cli `format_upgrade::feeds`: stricter. `feeds_begin_at_the_upgrade_...` is unchanged, and `a_key_that_was_stored_with_its_quotes_does_not_run_again` is added. That one compares only the request's id, and not the receipt or the books.
- `checks/promises/PROMISES.md`: as strict or more. All 397 rows equal those of the list that was made at 96095e44, byte for byte and in the same order, with their sources and rules. The 164 B and D rows that this file had at 96095e44 keep their ids and wording, and its notes that excepted text keys from D144 and disowned half of D11 are gone. It now says that a row holds where the manual says less. It leaves out that list's three appendices (where the documents promise less than the brief, what they dropped, and where they disagree), which hold no promise.

## Moves, fences, the lease and the census

An independent check read these changes in 42899e94, 801b3fa5, 572410aa, 13bf5752, 0f0ad97d, 4e75b12d, 6e5df8ab, 994c3740, 1a6bec51 and e6a241d4, and ran none of the tests. Model-labelled.

- cli `backups::a_move_that_was_given_up_displaces_nobody` (572410aa): as strict for its story, but it covers less code. The copy now waits instead of running, which is the fix, and the test takes either. The final refusal and its words are the same, and the whole cluster must serve, where only node 3 had to be ready. The copy is killed before the originals start, where it was paused. Since it no longer saves its move, it is refused as a plain old folder, so this test no longer reaches `Incarnation::was_left_for`.
- cli `members::of_two_copies_of_one_disk_the_one_that_ran_first_stops` (572410aa): the same assertions on a narrower set-up. The original now wakes only once the copy is ready. If it wakes sooner it now rightly keeps its place, which `a_caller_does_not_displace_a_process_that_answers_and_is_not_believed_of_others` requires of one member. No test has it wake when only some members have heard the copy.
- server `peer::a_process_that_was_replaced_loses_its_connection_and_is_told_why` (572410aa): the same assertions on a narrower set-up. The successor is admitted by a direct call of `admit`, since a caller no longer displaces a process that answers. That refusal has the new test above.
- kernel `lost_searches::suspects_that_are_too_many_for_one_question_are_all_looked_for` (e6a241d4): as strict. It requires exactly three questions instead of two, the third being the census, and the same count of 6,500,100.
- kernel `lost_repeats::a_lost_request_that_reached_a_peer_is_refused_under_any_kind_of_key` (e6a241d4): stricter. It adds a text key that the peer has forgotten.
- cli `builds::a_build_with_other_results_takes_over_only_after_a_clean_stop` (0f0ad97d) and server `stale_maps::nodes_that_start_together_hear_each_other_though_all_witnesses_are_slow` (13bf5752): stricter. They add replays and a token after their old assertions.
- node `builds::an_old_disk_and_a_replica_that_missed_a_batch_do_not_outvote_its_leader` and sim `demotions::a_voter_that_is_removed_during_a_demotion_takes_a_vouch_that_loses_nothing` (4e75b12d): as strict. Their set-ups moved into functions, with the same steps, waits and assertions.
- The rest is as strict: `from: None` in the audit tests and the fuzzer is the old behaviour, the node's `Group` clears `given_up` where it cleared `has_given_up`, the archive's `Group` notes a report that it ignored, and the peer tests give both entrances the runtime that they had.

## Clients behind proxies, earlier keys, credits and moves

An independent check read these changes in 158fbf7c..abe07411, and ran none of the tests. Model-labelled.

- cli `client_cases` (98774c8a, c028535d): stricter. Cases are added, and no earlier one is removed. A proxied stand-in now ends with `bad_token`, since `token_expired` behind a proxy is itself `unknown`, and the case would then pass though a client trusted the 503. The command line's `trace` case returns its expected words without running anything, so it checks only the three clients.
- Python's `test_attempts` and TypeScript's `attempts` (98774c8a): as strict. The stand-ins send `crank-direct`, as a node does. No assertion changed. `ask.py` and `ask.ts` only gain cases.
- cli `format_upgrade::feeds::feeds_begin_at_the_upgrade_...` (92fc05d8): rightly changed. An earlier key that the kernel keeps must now give its very answer, which is more than the 410 was. The 410 is asked of a key that was never used, which a node cannot tell from one that it has forgotten.
- chaos `clients/wire.rs` (92fc05d8): **weaker**. Any 202 with no hash to a call with a key now counts as `unknown`, where it was not understood. The system needs that only for a repeat while no index answers. A first answer without its receipt now passes too, and the record drops the word that such a call is saved.
- kernel `backlogs::a_timer_ends_a_flood_...` (39740ce0): stricter. It is no longer expected to fail, and its body is the same.
- node `credits.rs`, the test of where credits settle (689e0a99): rightly changed. It demanded 64 credits at a second for each request, which is K57. It now demands that floor at 2 ms, one credit at a second, and a full recovery from both. The recovery from one credit has 16 rounds, and the other keeps its 12.
- sim `surges` (689e0a99, c6cc8f7c): as strict. Earlier stories keep their patience, and have no flood whose answers could be skipped.
- cli `testing::what_a_test_would_overlook_fails_it` and both `the_guide_holds_...` (f8132e64, 1271ff9b): stricter. A stray `CRANK_SEED` must be overruled, and a filter must match.
- typescript `ledgers` (an app for tests): as strict. `Apply` now heeds its flag, and an undoable one is as before.
- cli `backups::a_move_that_was_given_up_displaces_nobody` (572410aa): as strict in what it demands. All three nodes must now serve, and the copy is still refused. The copy may now wait instead of running, and it is killed where it was paused, so an original no longer starts beside a copy that hangs.
- cli `members::of_two_copies_of_one_disk_...` (572410aa): a little more lenient. The original resumes only once the copy is ready, so a resume in the middle of the move is no longer tried. The assertions are the same.
- kernel `awaits::the_same_holds_in_typescript` (5ae997e4): rightly changed. An unmarked method that waits had to meet a conflict, and must now fail at once, in the same three ways.
- kernel `undo_cases`, two tests of rows that are put back: stricter. Still nothing may be refunded, and now nothing may stall.
- kernel `successors` and typescript `stores::an_object_is_not_stored_...`: stricter; more cases.
- node `builds` and `group`, sim `demotions` and `slow_links`, server `peer/tests.rs`, cli `old_disks`, kernel `lost_work`, storage `group` and audit's `Options`: as strict. Set-up is shared or follows a changed type.
- kernel `lost_repeats` gains a case, and `lost_searches` counts the census as a third question, with the same books: as strict.
- sdk-macros `only_an_assignment_to_a_field_of_a_step_with_an_undo_is_refused` (cd343f59): removed with the refusal that it tested, since such a field is now kept. Its two cases of code that must build have left this test with it. What replaces it was not read.
- chaos `judge/answers.rs` (f365e45b): rightly changed, and it mends the weakness of `clients/wire.rs` above, which is as it was again. A 202 with no hash passes only if another attempt was sent before it ended, some receipt names the same request, and it came no earlier than any 202 may.

## Undos, cancels, the SDKs and old code

Read by someone who wrote neither the tests nor the changes. The verdicts rest on reading.

| Change | Verdict |
|---|---|
| `a_row_that_is_put_back_gets_nothing_refunded` and `a_flattened_hash_map_that_is_written_back..` demand `failed` and no incident, where they demanded `stalled` and one | *As strict.* The steps are the same, the result is still exact, and the wallet must still gain nothing. The stall was K78 |
| `awaits::the_same_holds_in_typescript` demands that an unmarked method fails for want of a mark, where it demanded a conflict | *As strict.* It keeps the three ways, and the method now never gets as far as a conflict. It does not look at the fields afterwards |
| `only_an_assignment_to_a_field_of_a_step_with_an_undo_is_refused` is gone, with the refusal that it tested | *Stricter for methods, weaker for `ctx.with`.* `a_field_that_is_kept_neither..` demands the right cash, but only of a method with `&mut self`. The old test also had a field that is kept inside a `with` |
| The TypeScript ledger's `Apply` has an undo only if it is asked for one | *As strict.* It now does what the Rust ledger does, and no assertion was changed for it |
| The timers of `replaced_code` carry a set, a map, a float and an address | *Stricter.* The demands are the same |
| `a_handler_that_waits_through_a_destroy..`, `nor_has_a_typescript_step_that_changes_nothing`, `an_object_is_not_stored_without_what_it_hides` and `no_message_overtakes..` have more cases | *Stricter.* Every earlier case is kept |
| `the_guide_holds_in_rust` and `..in_typescript` also try two filters, and the one that matches became `lost` for `e` | *Stricter* than before those were added. The demand on the filter that matches nothing is unchanged |

## A hidden freeze, rows in a newer shape, and a fix that was undone

An independent check read these changes in abe07411..99a16f99, and ran none of the tests. Model-labelled.

- sim `delays::a_repeat_that_waited_through_a_freeze_...` (00848c0d): stricter in what it demands, but **narrower**. The repeat must now be refused, after the door has heard the kernel's time. But it is sent after the resume, so it no longer waits through the freeze, and a door that comes to it first is not tried. The final `audit()` is gone too, so nothing checks that the refused repeat has no effect later. Both orders, each with the audit, would be as strict.
- kernel `rewrites` (99a16f99): rightly changed. A row that is only stored in its migrated shape had to stall a failure, which is K78, and must now give `failed`. That outcome is as exact, and the three real changes must still stall.
- kernel `undo_cases::a_field_that_is_kept_neither_...` (6090cca6): **weaker**, as it went with the fix that was undone. sdk-macros `only_an_assignment_to_a_field_...` is back with its four cases. The removed test also kept a field by `push`, which the build does not refuse. That bug is open again, and no kernel test is expected to fail for it.
- cli `refusals::a_refusal_says_nothing_of_an_earlier_try_...` (36f8ebe5): as strict. The stand-in sends `crank-direct`, as a node does, and both assertions are the same. Without it the second would pass for the wrong reason.
- storage `unsteady_store::a_store_that_was_moved_...` (807b94a6): stricter. The copy also has `begun-0`, as a real one would, and a folder without its id must get nothing. The earlier assertions stay.
- The planted bugs `checkpoint-omits-keys` and `forgotten-undo-called-failed` (b9cd09ec): as strict. Each takes out the same code as before, under its new names.
- The reproductions `k1-...`, `k2-...` and `k65-...`: rightly changed, to show what is left of each bug. Their controls and exact demands stay. The fixed cases that they showed are now only in the kernel's `old_writes` and `held_back`, and no longer on real nodes.
- The simulator (61372727): as strict. Earlier seeds draw the same faults in the same order, and inquiries get real answers only under the new fault. Two new probes that need `--repairs` are excused from the list of unreached ones, and `seeds.rs` requires both.
- All other tests in that range are new, or only gain cases.
- Later, cli `limits::a_principal_has_only_so_many_bytes_of_answers_unread` (a24a0681): the same assertions, but **weaker** on the size of the bound. It had to act within 1,200 unread answers. Now 300 more are asked for every 10 s, for up to 180 s, so a bound about five times as high would pass. Asking again only for the reads that were refused would be as strict.
- Later, cli `client_cases`: stricter. It gains a node that restarts under a feed.

## A starved cluster, unread answers, and the lockers

This covers 612b4e77..77c5c66f, and the older changes that are named. An independent check read these changes, and ran none of the tests. Model-labelled.

- sim `surges::machines_that_are_forty_times_slower_...` (ab3c59a8): **weaker**, against step 5. It was expected to fail, and passes because its limits moved: a quarter of what is possible must finish, not half (a third was measured), 503s and 202s no longer count against it, and recovery has 6 s, not 2. A 503 is indeed an answer, but that explains neither the share nor the time. Keep the old test beside it, expected to fail, and K57 as fixed in part.
- cli `limits::a_principal_has_only_so_many_bytes_of_answers_unread`, against 96095e44: as strict on the bound. It must again act within 1,200 reads, and each round must now show a 429 in the streams, which was only allowed before. It is **looser** on the single read, which must be withheld in one of 20 rounds. That is fair, since sockets can make room, and a node that never withholds one still fails.
- kernel `exact_undos::nor_has_a_typescript_step_that_changes_nothing` (9c53244c): rightly changed. `reordered` and `reorderedRow` demanded `failed` while the new order stayed, which was a bug. `turn` in `kept_fields` demands, of a field and of a row, no gain and an incident that lists the undo.
- kernel `undo_cases::a_flattened_hash_map_...`: a24a0681 made it **weaker**, since it demanded K78's needless stall again, though still no gain. 9c53244c demands `failed` and no incident once more, so it is now as strict as before.
- kernel `withheld_undos::an_undo_that_its_request_has_made_by_hand_...`: stricter. The amounts are the same, with four more ways and an exact count of withheld undos.
- kernel `withheld_undos::a_debit_is_not_refunded_beside_a_credit_to_a_field`: as strict, and still expected to fail. The credit goes to a second actor and the sum must be 0. It no longer shows the case within one actor, which is still open.
- kernel `a_call_that_is_too_old_to_be_kept_is_listed_by_itself`, now in `lost_in_bulk`: stricter. It must pass, with each of three calls listed exactly once, in storms too, though on either kernel. A new test of the opposite loss is expected to fail.
- kernel `lost_nothing::outlive_a_loss`: rightly changed. Two forgotten messages are now listed, which K30 lacked. Their number and arguments are checked before they are discarded, and the earlier demands stay.
- kernel `lost_searches::suspects_that_are_too_many_...`: rightly changed. The census now carries calls, so it takes exactly four questions, not three, and the sum is the same. `a_peer_that_loses_the_forgotten_frames_...` gains an assertion, and is stricter.
- The bank's `Vault` gains a field: as strict in what its tests demand, but slightly **narrower**. `an_actor_whose_constructor_has_not_run_takes_no_amounts` no longer tries an actor whose state is empty.
- sim `delays::a_repeat_that_waited_through_a_freeze_...` (251e162e): stricter. It tries both orders, each with the audit, as the last check asked.
- The simulator's `check_wait` (52796f88): stricter. A newcomer at a full door excuses one early 202, where one at a door a quarter full excused any number.
- The simulator's `Console::resolve`: stricter. A repair by a call must first fail without consent. Its probe is excused from the list of unreached ones, but `seeds.rs` requires it.
- node `Group::roll_back`: as strict. It now takes the clocks back too, as a snapshot would, and its one earlier test is unchanged and still expected to fail.
- cli `a_secure_folder_with_a_gap_...`: stricter. With one copy left the upgrade must pass, and with none it is refused as before. `readers::an_open_stream_goes_by_...` only shares its set-up, and is as strict.
- The log's engine (8f62ef27): stricter. Its debug assertions are on again in tests, and just one is passed over, by its exact text.
- `checks/promises`, the rules: stricter. Each line of a batch is timed by itself, and every earlier cluster keeps its rules and faults. The three new clusters are judged only by their own eight rules, `recovers`, `stays-up` and `commands`. The proxy's probe excuses nothing.
- `checks/promises`, `restart_behind_slow_dials`: new, so nothing is weaker. But `EXPECTED_TO_FAIL` only leaves it out unless it is named, so nothing runs it or demands that it fails. K54's entry still says that no test can show it.
- Older, `drive/proxy.py` (f6dc2b7c): stricter. A failed write no longer drops what a dead node had sent, so more late bytes arrive. The link still ends once those are given, or when it is broken.
- Older, `nemesis/{mod,reopening}.rs` (acab4525): rightly changed, as the test was wrong. The operator now also vouches for a kernel whose wiped learners became voters, but only if its possible members lack an unwiped majority and a wiped node says that it is shut. It must still reopen.
- Older, the same files (61372727): as strict. Code is moved, the earlier faults draw the same numbers in the same order, and `OldMajority` is added.
- Older, `combined/pass.rs` (0a256747): right.
  - It cannot hang. Every pass sends one check, with its readers' deadline, and any reply either counts as the check or ends the pass. Fences are lifted, and the round goes on, without it. The cost is that a slow or refused check delays or refuses an answer that was proven.
  - It names no wrong batches. They are still the fenced ones and the home's settled one, and a late check's batch is never named. If the check finds the actor whole, its plain answer is given. Only a read that overlaps a merge can name kernels that it no longer needed.
- No planted bug or reproduction was changed. All other tests in that range are new, or only gain cases.

## An undone fix for cancels, returned rows, and the record check

This covers 77c5c66f..9eb24ee8, and a port of the record check. An independent check read these changes, and ran none of the tests. Model-labelled.

- kernel `kept_replies::so_does_another_requests_undo` (27401754): **weaker**, as it went with the fix that was undone, which step 3 allows. Its demand is the same, but it is now expected to fail, and the README lists the bug. Its last three assertions, that the cancel ends, the request fails and the undo is made once, no longer run.
- kernel `kept_replies::not_even_an_undo_that_a_cancel_waits_for_...` (27401754): removed, and slightly **weaker**. It was expected to fail, and its case is still open, but now has no test of its own. The test above shows the same symptom, and would pass after a fix that left this case.
- The reproduction `returned-row-is-copied-unseen` (a7255c84): mostly stricter. It repeats the call once the new version is back, and a thawed copy counts whatever the status. It is **weaker** in one case: a 200 with no copy at all showed the bug, and now passes. An empty deck should pass only if neither call got 200.
- kernel `old_successors::the_retry_of_an_old_incidents_undo_...` (63566021): as strict in its demand, that the successor keeps exactly 100, but **narrower**. It moves to `Debtor`, so it no longer tries a successor that a constructor has made.
- The bank's `Vault` loses its field: stricter. Its tests again try an actor whose state is empty, which the last check found missing.
- storage `residence::only_a_process_that_has_asked_...`, now `only_a_copy_of_the_latest_start_...` (e75c43d4): rightly changed, since a stale copy could bar the live folder, and each refusal must now have its exact kind and address. It is slightly **narrower**: it no longer demands that an older disk at the recorded address is undisputed.
- kernel `lost_traces::a_message_is_listed_if_a_peer_has_forgotten_...`: rightly changed. Two forgotten calls are now listed, which K30 lacked. There must be exactly two, and the payment must still be the only other incident.
- storage `tails::a_growing_tail_...` (8c15e45a): as strict. The count leaves out only the one new marker, `has-tails`, and the bounds on the other files and on bytes stay.
- sim `surges::machines_that_are_forty_times_slower_still_finish_...` (d2de70ca): stricter. It is back with its old limits, expected to fail, as the last check asked.
- `checks/promises`, the rule `errands` (b883f12d): as strict for a story that ends before its reads, which `recovers` still fails. It is slightly **looser** than that needs, since it also judges nothing if the reads were made and all came back empty. It should ask whether they were made.
- The planted bug `forgotten-undo-called-failed`: as strict. It changes the same line in the same way, and only its context moved.
- kernel `old_writes::old_code_may_return_such_a_row_...` is only renamed, and the unit tests in `consents.rs` and `tasks/undo.rs` only follow new names: as strict.
- The bank's `Purse::regret_in_closures`: as strict. Its closure's parameter now has a type, is passed to a function and is shadowed in an inner closure, and the outcome must be the same.
- The record check, on ending the withholding: rightly changed. A restore now withholds outside calls until an operator acts, and the script gives the order that `docs/operations/incidents.md` describes. It gives it at once, without looking for repeats, but the judge is unchanged and still fails a call that has another key after the restore. The load, faults, limits and seeds stay. It does not check that a call was withheld.
- The record check, on resuming vats: right in purpose, since a backup may hold one of the run's own pauses, but slightly **weaker** than it need be. It resumes every vat that it knows, so a restore that paused one wrongly, or lost a resume, would now pass. Resuming only those whose pause may have been in force during the last export would be as strict.
- All other tests and planted bugs in that range are new, or only gain cases or assertions.

The rule `errands` now asks whether the reads were made.

Later, `a_timer_waits_for_a_flood_between_kernels_only_while_that_stands_still` came to be expected to fail, since its fix was undone. Nobody else has read that change.

## Moves that are recorded as they serve

Nobody else has read these changes. They were made with [the rule](the-store-as-witness.md#the-holder), and not after a failure.

- `folders_that_a_whole_cluster_has_left_behind_do_not_start_until_they_are_copied_back` and `nor_do_they_start_if_the_store_has_moved_with_the_cluster` killed the moved node once its port answered. They now kill it once it serves, since a copy that has not served must bar nobody.
- The three tests in `residence.rs` called steps that no longer exist. `residences.rs` has their cases.

## Two undone checks, the store's holder, and doubles in a move

This covers eee49915..08b87b90. An independent check read these changes, and ran none of the tests. Model-labelled.

- kernel `partial_undos::a_change_that_its_steps_undo_has_forgotten_...` (8c759637): **weaker**, as it went with the check that was undone. Three forgetful undos had to stall and name the field. One case is left, in Rust, and is expected to fail. K18 is open again.
- The rest of `partial_undos`: **weaker**. `so_it_does_in_typescript` now tries only sound undos, and no expected failure takes its place. `so_it_does_if_the_undo_counts_itself` is removed, though its case is open. Four new sound cases replace six, and check the number that is left too, but none has a row or runs under rules 2.
- kernel `lost_updates::both_hold_in_typescript` (fad5eb0c): **weaker**. Two arms that overwrite a member of a field had to conflict. That case is now a test of its own, expected to fail, since the proxies that caught it gave sound programs wrong data. The earlier tests in Rust are as strict.
- The simulator's `Wounds::try_place` (066b3927): rightly changed, as the generator broke its own limit of a harmed minority. No judge is changed, and without a double it decides as before. It is slightly **narrower**: it makes no move to a group that doubles leave without a whole majority, and a placed double counts against later faults. The story that the entry cites wipes two disks, so it pins the shut kernel and the vouch, but not two machines that take turns.
- cli `doubles::folders_that_a_whole_cluster_has_left_behind_...` and `nor_do_they_start_...`: rightly changed, since a copy that has not served must bar nobody. The refusals are the same, but the copy is killed later, once it serves.
- storage, the three tests in `residence.rs`: rightly replaced by `residences.rs`, which is mostly stricter, as it tries every order of up to two failed starts. It is slightly **narrower** in two cases that it lacks: a copy that is the first to write a record does not bar its original, and a start that stays shut after a recorded move leaves that move in force.
- kernel `lost_repeats::the_half_of_a_transfer_...` (51eac33e): rightly changed. A second repair is no longer refused at once, but must fail with its exact reason, and the balances are the same. The reply to that order is no longer checked.
- kernel `returned_rows` and `kept_fields::a_typescript_step_is_judged_...`: stricter. They gain three ways and four steps, and each earlier one keeps its verdict. `old_writes` only gains tests.
- cli `a_secure_folder_with_a_gap_...`: stricter, as the store must also get the batches since the upgrade. It is slightly **narrower**, since it no longer accepts a gap without a store.
- kernel `lost_together::nor_does_one_exact_repair_...` and `backlogs::a_timer_ends_a_flood_...`: as strict. Each only shares its body with a new test. Of those, `nor_if_the_callee_is_mended_first` is expected to fail, and would fail alike if nothing were paid.
- The reproduction `ts-kept-events-run-out-of-fuel`: stricter. Its two earlier cases must now pass, and it shows the one that remains.
- The archive's `is_member`, the audit's `keyring`, `readers::follow_topics`, `keys.rs` and the other test apps only follow new fields, or gain cases: as strict.
- `crates/chaos` and `checks/promises` are unchanged. The eight reproductions that were removed from `checks/known-bugs` were not read.

## Four mistakes that the final checks showed in the checks

- `a_node_that_wakes_from_a_suspend_...` read a log that another thread writes, and failed once. A second reader judged a wait for the line weaker. It now stops the node, and demands the line before that of the stop. Nobody else has read that.
- Chaos took a paused node's documented refusal of a command for the end of the run. It now sends the command again, within the same limit. Nobody else has read that.
- The planted bug `forgotten-undo-called-failed` survived 5,000 seeds. A crank now hands its mark over in two places, and the patch took out only one. It now takes out both.
- `checks/promises` waited for the other replicas of a node that had none. Its independent reader mended that, and the maintainers judge it as strict.

## A retraction is forced, and no longer left to a seed

`a_recovery_leaves_whole_books_and_keeps_or_lists_every_answer` in `sim/tests/seeds.rs` demanded that one of its 100 seeds retracts an event. Five seeds in 200 do, and after kernels began to ping their peers, none was among the first 100.
It keeps its seeds, its judges and its other probes. `stories/retractions.rs` now forces a retraction, has the same `World::recover` judge it, and demands that probe. Nobody else has read that.

## Two tests went with the reservations

`surge`'s test of thin funds demanded that the busiest kernel made at most 3.5 times the median's deliveries, and `kernel/reservations` that a batch of trades cost the home two. Both measured [what was taken out](reservations.md#why-they-were-taken-out).
The first now bounds the home's deliveries by a call and a commit for each trade. Both keep their loads and all their other checks.
The storm of scarce cash wanted a refusal in each of its six seeds, and one now settles all its trades. It wants six in all.

## The tests of a home's periods went with those periods

[Kernels now bound their fences](kernels-bound-their-fences.md). In `combined/tests.rs`, the tests of a twentieth of the time, of one slow round and of waves now give the rig's kernels rests to ask for. The shares themselves are tested in `fences.rs`, and on 64 kernels in `stories/readers.rs`.
A full kernel's share is a twelfth for all other homes together, where it was a twentieth for each. The test of a late answer no longer polls between two steps, since the next round may now start at once.
