# Fault tests that were changed after they failed: the early ones

These came before [the fixes of the review's bugs](bugs/README.md). [Replaced tests](replaced-tests.md) gives the rule, and has the later changes.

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
[documented](../docs/internals/storage.md): a segment may come back without the root that it had. A second check found that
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
| A wound must leave whole a majority of every group that the replica was ever in | *Sound*: it is [the documented assumption](../docs/internals/rejoin.md#when-members-change), and the same as before without moves. No majority is wiped after a move, which the simulator's guide admits |
| The remarks `pruned` and `history_lost` were not counted, as out of any seed's reach | *It hid a real bug* (run): `history_lost` was made, falsely, in 4 seeds of 1,000 ([bugs.md](bugs.md)). Either now fails a seed in which no majority was wiped |
| The rejoin model's healing asks only the present members to catch up and fall silent | *The same* for a group that never changes, but for one assertion, now restored: that a new group falls silent. "A majority goes on alone" is not checked where members change, though [recovery.md](../docs/operations/recovery.md) said so. It no longer does; the simulator's sieges try that |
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
still meet only this one.

The same check found the changed fixture of `crates/audit/tests/tampering.rs`, whose nodes now have a manifest, *as strict* as before.

The form with the second call was checked by reading, by someone who did not write it: *at least as strict as the first form, and it can fail.* It repeats when a lead moves, so it could
also run out of patience on an unlucky run, and one pass may cover only a silent cut.

A later independent check agrees, by reading, and finds the fault *as strict as it can be*. No node carries packets any more unless a link is cut, so no test can have that go on throughout. What is left is that
packets which go round a cut meet other faults. The check's `storm` cuts single links amid kills and pauses, and the simulator draws `partial-partition` beside all its other faults. A hundred seeds of it with `kill`, `pause`,
`wipe`, `rollback`, `power-loss`, `diverge` and `move` passed (run). No probe counts the seeds in which a packet took such a way.
