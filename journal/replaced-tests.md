# Fault tests that were changed after they failed

A test that is changed until it passes may be hiding a bug. So each such change gets an independent check, by someone who wrote
neither the test nor the change. Each verdict says whether it rests on a run or only on reading.

## Real processes

**A lone replica and `min_batch`** (`http.rs`) got a 503. *The test was wrong, though not for the reason first given.* That was a
later batch, still unattested. The first scenario was repeated 34 times on three nodes, asking the survivor each time whether it had
reached batch N. All 15 that answered 503 had not: those looked at had committed N and released N - 1. All 19 that had reached it
answered, among them all 17 that were waited for. A follower hears only later that a batch is agreed, and the test's earlier reads,
which seemed to show that it had, were forwarded. The cure is the wait that came with the change, and the assertions are the same.
The first reason is possible too (read, not seen): without a leader, a replica that has committed more than it has released answers
no read at all. The contract allows that, but do not count on `min_batch` reads from a busy kernel that has lost its majority.

**A sender killed with thousands unacknowledged** (`streams.rs`). *Too loose; a test is added.* With the kernel changed to accept
repeats, every stream test passed, three runs of three, even the one whose stream is flowing. A new leader asks before it sends
again, so nothing arrived twice. In the new test the network holds the dead leader's packets until its successor's have been
applied. It failed in all three of those runs (9,075, 8,102 and 8,192 notices for 8,002), and passes on the real kernel.

**A restored segment** (`checks/promises/drive/disks.py`) had to have its earlier bytes, and was changed to accept any peer's copy.
*The test was wrong, and the change too loose.* Copies may rightly differ, in whether they hold a root. But the peer's copy was read
after the fault and compared with nothing, so a system that spread the spoilt file to a peer, or fetched a copy with other batches,
would have passed. A peer's copy now counts only if it is the earlier bytes with or without a root. One thing is still given up, and
[documented](../docs/storage.md): a segment may come back without the root that it had. A second check found that
tightening *still too loose* (run, with a bit flipped in each byte of a real pair): it skipped 26 bytes, which hold a file's kernel, its span and the start of its batches. Now
the two must be equal but for the root, its flag and the checksum. Neither root nor checksum can be worked out from outside.

**A halted replica's neighbour** (`divergence.rs`) was demanded to be serving at one instant, soon after its node's restart, and was
not in 4 runs of 30 on a busy machine. *The test was wrong* (run): in 25 more, whenever it was not yet serving it was "running the
batches that it missed", and then served. The replacement is *stricter*: it waits for that replica to serve and to reach
a batch made after the restart, and still demands that the halt stands afterwards.

**A forgery that was no lie** (`checks/promises/judge/doctor.py`). To show that `fresh-reads` can fail, a run's first read is repeated at its end.
In one run that read had `min_batch` in all three clusters, so it was allowed to be stale, and the rule rightly let it pass. *The forgery was
wrong* (run): it now takes the first plain read, and is caught in those same records. No rule changed. It is checked [below](#the-checkers-own-changes).

## Storage

Neither first draft was committed, so these are judged by what they demand now.

**A transfer across restarts** first restarted every 150 KiB and never finished. *The limit is real, and recorded* in
[checkpoint-layers.md](checkpoint-layers.md): a transfer resumes by the piece, so a replica must live as long as its largest takes
(about 2 MiB, or a module). That costs time and no answer. The replacement is strict about progress, but died only at writes. A
second test now restarts the receiver after 1, 3, 9, ... messages, with answers to its last life still on their way, and demands
the donor's very files, each written once. It passes.

**A full disk** first demanded that every retry fail. *The test was wrong* (read, and run on a real tmpfs): a failed write wakes the
purge, which frees files, so a retry may rightly succeed. Every write that succeeded must still be there after a restart, and none
that failed. Where it may not mount a tmpfs, it used to pass; it now fails, and says how to give it a small disk.

## Rejoining

**Resuming from a checkpoint** (`rejoin/tests.rs`) pinned the resumed position to a new term, and with eras to the term of the furthest log.
*The change is right, and lost one assertion* (read). No log that was heard reaches that index in that term, so none can be mistaken for
it. But the old test also showed that a new term begins, and the new one did not. It now demands that of whoever resumes.

**A false loss** (`an_answer_from_before_a_commit_is_no_evidence_that_it_is_lost`) was rewritten because it passed without its fix.
*Stricter* (read): it looks at the replica after every message, not once.

## Chaos

All by reading. A node that died by itself is now an entry in the record, and no longer ends the run: that entry fails the run, and the books are
judged too, so it is *stricter*. Nodes now have two shards on any machine: that changes no check, though a large machine's default is no longer tried
there. The benchmarks' shorter patience, and their wait for a killed node's ports, belong to no fault test.

## The simulator

All by reading, unless a run is named. No change weakened a check on an answer, a hash or a saved batch while a promise held.

| Change | Verdict |
|---|---|
| A healed cluster's 60 s count from the last new message on any stream | *Too loose*: a stream that moved once a minute passed. Now 60 s from the demand, or 15 s from that message. 15,000 seeds pass, so nothing was hiding there |
| Logs of a group not yet founded were spared | *It hid a real bug*, since fixed ([bugs.md](bugs.md)). The exemption is gone |
| A drained node is restarted, and the storm always ends, before anything is demanded | Sound: both were faults that had not been healed |
| No siege while a replica is about to diverge | *Sound, but too broad*: it also spared groups of five, and the diverging replica's own node. The siege now takes whoever leaves each group a majority. 8,000 seeds pass, so nothing was hiding there |
| Clients give up on a node a second after their patience, as they must on a paused one | Sound: the judge keeps the attempt open, checks a late answer, and fails a node that is polled half a second past the patience without answering. A door planted to wait for ever fails the first seed |
| A halt counts from when it is reported, and no longer from when it is synced | *Stricter*, and the old excuse *hid a real bug*, which chaos found ([bugs.md](bugs.md)) |
| A saved request may be absent; set-up has no storm | Sound: only in seeds whose keys expire |
| A group of one may keep a rotten file | Sound: such groups had no rot before, and have no peer to mend it |
| No siege cuts only the link between two kernels' leaders | *A real limit*, stated in the simulator's guide: nothing relays a stream, so it waits for as long as that link is down |
| After a vouch the judge adjourns, and no reopening is demanded of a survivor that was still fetching its checkpoint | Added coverage, but the second part *stepped round a hole, and hid a false account of it*. See below |

**A survivor without its checkpoint.** The documents said that its replicas stay at `loading a checkpoint`. They said only `shut`, which is the cue to vouch, and
`crank vouch` promised to go on from that log, waited out its timeout and said "not reopened yet". Now the reason says both, and the command names the node
and the choices, before and after `--accept-loss`; a test on real processes follows that advice. The simulator now always vouches, and excuses a kernel
only if no replica has that checkpoint and the survivor says so. None of 11,000 seeds needed the excuse. Such a kernel still cannot be reopened with its state.

**`Directive::Resume`** gives a committed batch the term of the furthest log that is left, which the ledger would call a replaced batch. *The judge is right and is
left alone*: the batch is the same, and `Resume` follows only a vouch, after which no promise holds. But it is *thinly tested*. The
simulator always leaves a survivor with a log and never aims at it, and the model check has no checkpoints. Only `lost_disks.rs`
reaches it on purpose, and no test crashes a node in the middle of it.

## The fuzzers

**The `peers` target** deployed its app with time standing still. Once leaders let inputs gather, the second command waited for a moment
that never came, and the target's own check that there is something to bend failed. The set-up now lets `Limits::gather` pass after each
command. That check, the inputs and the rest of the target are as they were. *Sound* (read): the wait is the leader's own limit, so a
command that waited longer would still fail the check.

## The benchmarks

**`overload`** first demanded that no attempt end unknown. Runs had 2,400 and 7,100, and the demand was dropped, because a retry that is sent just
before its client gives up is unknown however fast the cluster is. *Too loose; the first mark is restored* (read). That excuse is real, but covers
only a retry in the last few milliseconds of a client's 3 s, after four refusals or so. The same runs had admitted requests waiting up to 3 s, which is
just what the aim of "clean 429s" forbids, and nothing else in the mark looked at how a request was turned away: a cluster that let the whole surge time
out would have passed. The mark had two more holes from the start, now closed. The storm's repeats and polls could get any passing error, 503 and 504
included, and must now get 200 or 429. Memory was reported but not judged, and must now stay within 4 GiB a node. The check errs on the strict side: if a
run ever misses by a handful of attempts, the cure is for the generator to record each one's age, not to stop counting.

## The checkers' own changes

Read by someone who did not write them, and all *at least as strict*: the wider siege; the demand to reopen, which now excuses only a stranded
survivor that says so; the restored assertion on the resumed term; and the forged stale read in `judge/doctor.py`, which had been made from a read
that was allowed to be stale. So is the last tightening of `_is_twin`, which leaves only the root, its flag and the checksum free.

## Changed with signed history, moving members and the keys' own clock

Checked by someone who wrote none of them. The verdicts rest on reading unless a run is named, and every tightened test was run.

| Change | Verdict |
|---|---|
| `…writes_none_twice` no longer demands that its last life still runs, since that life now goes on to fetch history and dies there | *As strict.* The count of writes is the same, and the next life must load with no message delivered |
| `a_second_export_adds_to_the_first` allowed for the first export's checkpoint | *Too loose*: it allowed any other file too. The files must now be exactly one export's, and the first one's checkpoints and pieces. Only the index is not compared, and a replay reads that |
| `_is_restored` accepted a segment that was made anew without looking at its checksum | *Too loose.* It now computes the checksum with the system's `libxxhash` (run: 75 real segments pass, and none with a bit flipped). The node's own signature in such a file is still not verified |
| The simulator's majorities are those of the members that the entries name | *Weaker*: the judge had counted for itself, and now called the nodes' own `Members::is_quorum`, so it would have shared a mistake there. It counts for itself again. That an entry of a joint step may rest on the new voters alone, once that step is committed and left, is Raft's own rule |
| A log may be cut where a majority of any group since that batch has held it | *Sound*, and the same as before for a group that never changes |
| A removed replica may delete what a group without it holds | *Too loose*: what it held was forgotten at each restart, and the check then passed for any group. It now counts the most that it ever held, and that group must also hold all that came before it, as the documents say. 4,000 seeds pass, and a planted early dismissal, which its author could not get the simulator to find, falls at seed 141 |
| A replica is alone if it has heard from nobody who was ever a member | *The same* for a group that never changes, and for one that does it is all that a replica with an old list can know. A leader's input is still held to the members in its own log |
| A wound must leave whole a majority of every group that the replica was ever in | *Sound*: it is [the documented assumption](../docs/recovery.md#when-members-change), and the same as before without moves. No majority is wiped after a move, which the simulator's guide admits |
| The remarks `pruned` and `history_lost` were not counted, as out of any seed's reach | *It hid a real bug* (run): `history_lost` was made, falsely, in 4 seeds of 1,000 ([bugs.md](bugs.md)). Either now fails a seed in which no majority was wiped |
| The rejoin model's healing asks only the present members to catch up and fall silent | *The same* for a group that never changes, but for one assertion, now restored: that a new group falls silent. "A majority goes on alone" is not checked where members change, though [recovery.md](../docs/recovery.md) said so. It no longer does; the simulator's sieges try that |
| `without_a_control_plane…` killed the nodes that really keep the map | *Right, but it lost a case*: the kernel's nodes had restarted with every seed down, and now were seeds themselves. All three now restart with a dead node for their only seed |
| The keys' unit tests expect the window and one step | *As strict*: both sides of the new limit are exact, and a leap of time is tried too |
| Tests of keys that were *not* changed | *Three had become empty*, since a leap of time no longer ages a key: `a_running_key_never_expires`, `a_key_is_kept_while_it_runs…` and `a_repeat_gets_the_first_answer…`. Their time now passes in steps |
| The scrub's and the reader's tests of damage, rewritten for pages | *Stricter*: each kind of damage is tried alone, and after a write that was rolled back. A large row was missing, and is added |

## Push-back before a leader knows that it is alone

**`bad_disks::*`** demanded 503 or 504 for a write while one node is paused and another abstains, and once got 429 on a busy machine. The write is now sent again
for as long as it gets 429, and must then get 503 or 504, as before. Checked by someone who wrote neither, by reading alone.

*The test was wrong.* Trading goes on during the pause, so the leader's pipeline fills and its queue stands. It pushes back once that has lasted an eighth of an
election timeout (half, if the queue is short), but can know that it is alone only after a whole one. The victim can restart and abstain in less. In between, 429 is a true
refusal, and the promise gives two seconds for the other.

*It is as strict.* What the test is for is a write that succeeds with the victim's help. Every try is looked at, and any answer but 429 ends the loop and must be 503 or 504, so
a 200 at any try fails it. A node that pushes back for ever fails it too, when the wait runs out. The read, the victim's readiness and its abstaining are demanded as before. It
sets no tight limit on how long 429 may last; the simulator and chaos hold a leader to refusing in time.

## The workload of the Prometheus test

**`prometheus_sees_a_cluster_work_and_fail`** had its workload changed after it failed. Checked by someone who wrote neither the test nor the change.
The first draft was never committed, and no note says what the change was, so **whether it is as strict as that draft cannot be told**. What
could be checked is whether its present workload hides anything. Each row is one run.

| The test, or the system, was changed so | Result |
|---|---|
| Checkpoints come at the default 8 MiB instead of 200 kB | It passes, so the small checkpoints hide nothing |
| Trading stops before the metrics are read | It fails, waiting for `CrankReplicaHalted`. That is right: the planted fault alters a write, so an idle kernel never diverges |
| Archive lag is `batch - stored`, the mistake in [metrics.md](metrics.md) | It fails, so it still catches the one bug that it is known to have found. There the system was wrong, and was fixed |
| Archive lag is always 0 | It *passed* |

So nothing suggests that the workload covers for a bug, but the test was *too loose*: it demanded only that the lag ends at zero. It now takes the
shared store away under load, demands counted failures and a lag on both kernels, and gives the store back. With the lag fixed at 0 it now fails.
## The tests of size limits, slow archives, undo and the shared store

Checked by someone who wrote neither the tests nor the fixes. The first three were new, and were edited after they first failed.

| Test | Verdict |
|---|---|
| `a_lone_replica_whose_archive_stalls…` allows 50 calls of 600, not 20 | *The test was wrong* (run). The design lets one checkpoint of 4 calls and two overdue ones of 16 pass before the kernel waits, and 32 calls run. With the fix reverted all 600 run, and it fails |
| `a_segment_that_arrives_after_the_courier…` gained a restart | *Justified* (read): without it, the test put back segments that the same courier had just compared. It fails if segments are deleted by name, and also if late ones are not compared (both run) |
| `batches_that_were_given_up…` has other waits | *Strict* (run): it waits for either outcome, and then demands both a replay and the warning. Without the courier's check for overlap, the replay gives a wrong hash. Its first version was not kept, so the two were not compared |
| `garbled_bytes_never_panic…` passed the reference's value through `json!` | *Weaker* (read): that would also have excused a decoder that took byte strings, or booleans as keys. Now only integer keys are converted, and it passes |
| `a_module_that_is_never_released…` | *As strict* (read): the old rule was the bug, and both sides of the new one are asserted |
| The kernel's tests of undo | *Unchanged*, with five added. Tidewater's `a_broken_hold…` has a new name and the same assertions |
| `full_disk`, and the kernel tests' cluster | *Stricter* (read): the first fails where it cannot mount, and the second also compares with a restored kernel |
| The simulator does not demand the remark `stuck` | *A gap* (read): no seed makes a leader step down for it, so only the node's own tests cover that |

## Pausing a node in the harness

**`a_principal_that_fills_a_kernels_queue_is_the_only_one_refused`** failed on a crowded machine: a trade settled while both followers were meant to be paused.
The harness had sent `SIGSTOP` and returned, but one thread takes that signal for the whole process, and the others work until it gets a core. The harness now waits
until every thread has stopped. The test is unchanged. With 16 copies at once it failed 10 times of 96 before, and none of 96 after.

*Stricter* (an independent check, by reading): the harness now makes the fault that the test had assumed, and fails if a node does not stop.

## The simulator's operator and expiring keys, and three tightened tests

Checked by someone who wrote none of them, by reading unless a run is named.

| Change | Verdict |
|---|---|
| A key of text may be admitted again if it is logged more than a window after its first request ended | *Too loose, and it hid a real bug* (run, [bugs.md](bugs.md)). It also excused a timely repeat that a node had held up, which the guarantees forbid. The attempt must now also have reached its node more than a quarter of the window after that end. Half is promised, and the rest is slack for clocks |
| A key of text may be refused as expired | *Sound*: the kernel refuses a request that has waited for a whole window, and the judge demands that wait. Its 3 s of slack, the same as for a UUID, leave it no force in seeds whose window is shorter than that |
| A release may be refused as `BadModule` after an absence | *Too loose, and not needed* (run): it excused any such refusal after any absence, even one shorter than the hour for which a module is kept. The excuse is gone, and no seed has missed it |
| A halt is not recorded while `LookBeyond` is pending | *Sound*: it delays only the first record of a halt, until the archive has answered. A halt that was recorded earlier still binds |
| The operator tries a full node again | *Sound*: no check changed. The limit behind it is real, and stays: a node keeps no room for an operator |
| `a_module_that_is_never_released…` | *As strict*: the module must outlive the old hour, and be gone an hour after the next deploy. Neither version tries the last moment before that hour |
| The Prometheus test takes the shared store away | *Stricter*: it only adds demands, and a lag fixed at zero now fails |
| The CBOR test converts only integer keys | *Stricter* than the version with `json!`. It is looser than the first only for integer keys, which have a test of their own |

## Five deliveries and split firms

Checked by someone who wrote none of them. The verdicts rest on reading, and every tightened test was run. Each change follows from the new protocol, unless its row says otherwise.

| Change | Verdict |
|---|---|
| The kernel's `settlement` and Tidewater's own tests count five deliveries, or three for a firm that trades with itself | *As strict*: the counts are exact, and the same tests still demand nine of the first protocol |
| The kernel's `isolation`, both `bad_input`s and `checks/promises` name other methods | *As strict*, and the last two gained cases |
| Two trades of a firm with itself may end in either order | *Sound*: the list was in the order of ending, and the contract now rejects an overflow at once. Both outcomes and the books are still exact |
| 10,000 holds are opened at 500 a second | *As strict*, for a firm that is whole. Faster, it would split. Nothing bounds the fuel of a large firm that is split |
| `deploys` renames another field | *Weaker*: the field was no longer a nested one. It is again |
| Cluster `audit` demanded three deliveries a trade | *Too loose*: it passed with over a third of them missing. It now demands 4.8, since about one trade in twenty is a firm's with itself |
| `live_history` listed only the deliveries that answered | *Weaker*: a trace could lose the two that wait. They are demanded again. The total is left free, since a split firm may add some, and `investigation` demands exactly five |
| `investigation` looks for one kind of write | *Weaker*: the write to a root value was dropped, and is restored |
| `full_size` asks for plain ids | *The same* as before. Two million contracts beside their firms are not tried |
| `candidates` | *As strict*: the same five differences of one unit, and a closer bound on the rest |
| The console's tests | *As strict*: the same steps and amounts, in rows of the escrow. A root value is still shown by another test |
| Chaos lets a trade be rejected in a thin round | *Too loose*: any reason would do, even a firm that does not exist. It must now be the buyer's lack of cash or the seller's of shares |
| Chaos leaves combined reads out of linearizability, and does not order their trades by the home's batch | *Sound*: neither is promised. A firm that is whole cannot claim the excuse, and a fresh read must still show all that was confirmed or shown before it. Only the simulator checks a combined read against each batch that it names |
| One chaos round in six is the old workload | *The same checks, on fewer reads of whole firms*: every contract and one firm in three are still linearizable in every round. The older planted bugs were not run again |
| The simulator's market | *Stricter* checks: every outcome and every read is judged, and not only the final books. The workload was *thinner* in the third of seeds that have only exact funding, whose trades could run out before the storm ended. A thin market, with the same checks, now acts in their place. The older planted bugs' rates, and the failed seeds, are from the old workload |
| The simulator's timely repeats, and `BadModule` | *Stricter*: each only takes an excuse away. They followed the check above, and not the protocol |
| The rig in `combined/tests.rs` passes over the remark `BranchesReadAgain` | *Sound*: the remark was added for a probe of the simulator, which demands it. Any other effect still fails the test |

### The tightenings above, and two later changes to the simulator

Checked by someone else again, who wrote none of them. The verdicts rest on reading, unless a run is named.

| Change | Verdict |
|---|---|
| Chaos demands one of two exact reasons for a rejection | *Stricter*. The doctored records were only given true reasons, and still fail the same checks. 4,756 real rejections met the rule |
| Cluster `audit` demands 4.8 deliveries a trade | *Stricter*, and it should not fail by chance, since the mean is about 4.9. It is not exact: openings and rejected trades count too, as they did when it demanded nine |
| `deploys` renames a nested field | *As strict* as at first: the refusal must name the whole path |
| `live_history` counts the deliveries that wait | *Stricter*: it only adds a demand. A third `exchange` that gave no answer would pass |
| `investigation` demands the write to a root value | *Stricter*: it only adds a demand |
| A thin market acts when the exact trades have run out | *As strict, on more trades*. The two markets share no firm or contract, so an exact rejection still has no excuse, and both get every check. The exact firms are read less often late in a run. A third of all seeds now give another run, also among those that once failed |
| Seeds 899, 2607 and 7942 test the check of a checkpoint's descent | *Sound*, and the judge is unchanged. Run with the changed workload, all three fail without the fix and pass with it |

## The app of the restore test

**`disaster::a_new_cluster_finishes_what_was_in_flight_exactly_once_and_goes_on`** waited three minutes for a cut with over ten messages in flight, and failed.
Its eight firms now split under its load, and their trades then cross no stream. In six runs that printed their first cut, all eight had split, and three cuts
had nothing in flight. The test now deploys `tidewater-nine`, which is the app that it was written for. Its load, limits and assertions are unchanged.

Someone who did not write the change read it. *The test was wrong,* since it needs trades that cross kernels, and *it is as strict* as before. But no test now
restores today's app in the middle of trading, with holds, recalls or a merge in flight: the one in `split_firms` restores a quiet cluster. `split_firms` now has that test too. It cuts the network, and requires
that its export has returned rights, a merged branch's accounts, a branch's question to its home, an `exchange` and a settled trade's reply between kernels.

## Contracts that can never trade

**`a_broken_hold_fails_the_trade_cleanly_even_if_the_other_firm_is_not_open`** broke the hold with a symbol of 5,000 bytes, and ran on both protocols.
Today's Tidewater no longer opens such a contract. The test stays as it was for `tidewater-nine`. For today's app it is now in the kernel's `trades`,
where a trap breaks the crank of the hold, and it demands the same.

**`a_client_cannot_reach_a_branch_or_the_escrow`** opened contracts with a branch as a party, and required their trades to fail. It now requires `open` to fail.
The kernel's own refusal, which those trades met, is tested by the new `an_actor_cannot_look_for_a_branch`.

Checked by someone who wrote neither. The verdicts rest on reading.

| Change | Verdict |
|---|---|
| The broken hold | *As strict*. The first firm's crank still fails against its will while the other firm is not open. The trade must end as `failed`, with the books whole and no hold open, and must now name the trap too. The cause is a panic and no longer a limit of the kernel, but both take the same path, and `tidewater-nine` keeps the old cause |
| A branch as a party | *As strict*. All three placings are still tried, and the books checked. The old trades failed in `ctx.nearest`, which the new test calls on an open branch that has the rights, so without the kernel's refusal its order would succeed |

## The guest's questions, and an image's checksum

Checked by someone who changed neither test.

| Test | Verdict |
|---|---|
| `the_bytes_are_postcards_at_every_length` | *Weaker in four cases, which were put back and pass*: a call with no timeout, long keys, a map's name of every length in a `Put`, and values of 300 to 400 bytes. It is stricter in that no ask may be passed over, and it has more asks and lengths of three bytes. The order of a message's fields is now written by the callers, so the kernel's tests check that and this one does not |
| `memory_put_back_as_it_was_is_not_in_the_image` | *As strict*. The two images must still be equal, and hold nothing but three bytes of framing and the checksum. That grew from 4 bytes to 8, so the exact length went from 7 to 11 |

## Followers that carry packets

Two clusters of the independent check were started with `--packets 10`, and waited for a line in the log which said that followers carried packets. That flag and
that line are gone, so neither cluster started. Followers now carry packets only around a link that fails. Those clusters therefore have a new fault, `cut_between_leaders`:
a call must cross a cut link while both leaders stay, and then the followers are killed. Their other faults no longer meet carried packets throughout.

An independent check found that first form *weaker* than what it replaced: the link was healed before anything had to cross it again. A second call must now cross
the cut link after the followers have restarted, while both leaders stay. It is still weaker in one way: carried packets used to meet every other fault, and they
still meet only this one. The second form has not been checked independently.

The same check found the changed fixture of `crates/audit/tests/tampering.rs`, whose nodes now have a manifest, *as strict* as before.

The form with the second call was checked by reading, by someone who did not write it: *at least as strict as the first form, and it can fail.* It repeats when a lead moves, so it could
also run out of patience on an unlucky run, and one pass may cover only a silent cut.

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

Two more changes have not been checked independently. The test of a false summary now demands that replay and restore both refuse it. The history in memory of
`explain/record.rs` gives its checkpoints true summaries, since replay now checks them.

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
| The TypeScript example in `docs/testing.md` logs its total before it wipes it | *As strict* as a test of the simulator: the same test must find the same loss. The example as it was now throws, and `reset` in `stale.rs` tests that shape |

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
| Beside a wiped majority, the simulator restores no backup from before the last change of members | *Less strict, and it excused a bug.* In seed 501108 of `majority-wipe,kill,pause,partition,loss,move,paused-vat,remedy`, all three voters' disks were bad, and no log held the change. But node 3 ran throughout, and had been referred to the new members, so the loss [could have been detected](bugs/referral-proves-a-loss.md). A story that is expected to fail now shows that. The old fault can also make losses that [nobody can detect](../docs/recovery.md#what-cannot-be-detected), so it was not put back. Seeds therefore no longer try such a backup even where a former member has a record of the change |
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

## Work that a loss cuts in two

An independent check read these changes, and found each at least as strict. Its remarks follow the table.

| Change | Why |
|---|---|
| `a_call_that_lost_batches_had_passed_on_is_right_or_listed` is gone | It demanded the incident of a call that had run twice. `…takes_effect_once` takes the same steps, and demands the right cash, no incident and a replay |
| `the_home_grants_nothing_to_a_task_that_was_written_off` loses the batch that began its task, where it lost an unrelated one, and has a new name | That task [is no longer written off](bugs/waiting-task-written-off.md). The old steps are kept, and must now end with the hold committed |
| The comparison of the two escrows forces a read that must be repeated, and a recount | It had met the first only during recoveries, which now answer reads. Its seeds and demands are as they were |
| `windows_and_packets_are_bounded_in_bytes` counts one more frame, and `a_message_altered_on_its_way..` expects number 1862 for 1861 | The new frame `Taken` has a number too. The same messages are demanded |
| The simulator demands that what is left of a trade after a vouch is whole or listed | *Stricter.* It did not look at trades that had a part in a loss, unless their answers survived |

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
for one bit too, which would have let them pass without a peer or a disk. This last change has been checked only by its author.

## The check of the promises

Every edit to `checks/promises` since `72f2b53` was read by someone who wrote none of it. No author of a fix has touched it. The 47 older rules are *as strict* on their five clusters: their faults,
limits and forgeries are unchanged. The one new excuse, messages that a replay leaves `unproved`, holds only in the new cluster `vouched`, and eleven older rules skip only the new clusters.
A program compared the 177 rows of the first list with `PROMISES.md`: none is gone, and no promise is reworded. The later `drive/hard/sieges.py` only adds, and has been read only by its author.
## Moved rows, hidden types and stale copies

These were checked by reading, by someone who did not write them.

| Change | Verdict |
|---|---|
| The test of a row that an old task moves expects a hold-back and a mended deploy, if the value has changed | *As strict about data.* It ends with the same summary, and adds a replay and eight cases. It no longer demands that the task goes on unaided, which its case of a new row with the same asks rules out |
| `Position` in `quirks` has a false schema, and `a_type_that_builds_can_be_stored` is gone | *As strict.* The old type must now be refused at deploy, and the check as it is stored is still reached |
| `Order` in `quirks` has a narrower first variant | *As strict.* The old shape must be refused. The tests of storing and sending demand what they did. The untyped call passes only for an enum with no parameter, and the generic one is still expected to fail |
| `handedOn` has moved to `mistakes/copies.ts` | *As strict.* `toAClosure` is the same function, and must be refused at the line of its write |
| The comparison of the two escrows forces a repeated read and a recount | *As strict.* It only adds steps, after the random ones. But its demand for a repeated read no longer shows that the random steps meet one |

This has not been checked independently.

| Change | Why |
|---|---|
| The test of `old-task-carries-a-value` shows a swap with no `is_move` | Its copy before an await [is now followed](bugs/old-task-swaps-rows.md), and is a case of the test of moved rows. The fixture's `is_move` now also says no to fewer coins |
The test of the home no longer has a task that survives and is given up, only one that is lost. The home must refuse both, and the task is gone in both. The three other tests that
were expected to fail keep their steps and demands, and one now runs in both languages. The simulator's new check is skipped in a seed where messages were too old to be listed.

That check also found a true answer that the simulator called false, at seed 60 of `--only majority-wipe`. The seller's leg had been made by a call's first run, and the second run only repeated its answer.
The simulator now counts that first run as part of the trade, and still demands both legs once. This change has been checked by nobody but its author.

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
and gave the very answer that was repeated. That adds cranks to a trade and excuses none, so a leg that is made twice still shows.

## The compile bomb

Both tests of `compile_bombs` failed once [the optimiser was off](bugs/slow-instructions-outlast-fuel.md). Their module had been a bomb for the optimiser alone, and now compiles within the limit of time.
The new one is a long chain of conversions: 12 such functions took 11 s and 1.3 GB, and it has 28. The limit of memory went from 300 MB to 600 MB, since the test first deploys Tidewater under that limit.
Tidewater passed at 250 MB in one try and needed 350 MB in another, and needed 300 MB before the optimiser was off.

*The first replacement was too loose* (run). The new bomb ran out of the default memory before its five seconds, so nothing tested the limit of time. That test now allows 16 GiB, under which the check saw
the bomb end at five seconds, and each test demands that the refusal names its limit. It also warned that Tidewater takes over three of those five seconds on a busy machine, so the limit is now eight.
The check did not see the tests in that last form.

The same check read two other changes. The cases of two bits make the tests of `flips` stricter. The former expected failure of `old-task-carries-a-value` now passes with the same demands.
