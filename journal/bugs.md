# Bugs, and what found them

Every bug found in the system from when its parts first ran together until `72f2b53`. Later ones have [a file each](bugs/README.md). A seed is given for the build on which it failed; on a later build it
is another run.

## Wrong answers, or a way to them

**A saga refunded a charge that had failed.** Every undo was sent, whatever had become of its call, so `failed` could leave more money
than there had been. One undo also covered everything in its crank, so `failed` could leave a call or a write in place. Found by an
independent check that wrote the obvious saga. [failed-or-stalled.md](failed-or-stalled.md) has the new rule.

**A restored kernel admitted what one that never stopped refused.** The door's test for overload depended on whether an *empty*
outbox existed, and a checkpoint does not keep empty ones. It showed only where `kernel_backlog` is no more than the stream's
window. Two replicas that had both restarted agreed with each other, so no gate stopped them, and their history did not replay
from the start. Found by the simulator's replay (seed 189, one of 2,000) and, apart from that, while the kernel's own tests were
written. That the two were one bug is inferred: the seed passed after the fix, which came in with another change. The replay now
restores a twin at every checkpoint, and names the records that differ.

**A new leader could take a clock that was hours behind for the group's time.** Just restarted, with one peer heard and the two
clocks far apart, it chose the lower. When the third was heard the time jumped forward, which would fire the timers set meanwhile
and expire the keys, so that a retry could apply twice. It needs a kernel that is new or long idle, since batch time never goes
back. Now such a leader cuts no batch until it hears a third. Found by the check on batch time (seed 5824, one of 8,000).

**A leader that had been suspended set its successor's time back.** Its steady clock had stood still for four seconds, its wall clock was
wrong, and the third replica was down, so it woke with a time that was four seconds late and told its follower so. That follower then led, and
kept the late time. Fresh keys were refused as dated ahead, in a seed whose window was four seconds; and the third's return would have jumped
the time forward. A follower now ignores a word that sets the time back, if its own wall clock bears out what it had. Found by the simulator
(seed 400001658, one of 20,000).

**A suspended leader that went on leading committed batches with a late time.** The other half of the same bug: timers came early, and after a
sleep longer than the key window a retry could apply twice. Found by reading the clock after that seed, and shown by the story `suspended_leader`.
[batch-time.md](batch-time.md) has the two fixes.

**Two gaps, found by an independent reading.** A sleeper that learned the time sent what it had queued under the corrected time, so a follower could
take a late batch after all; it now drops those messages. And of two early packets with the same numbers, the one with the older ack could be kept,
which might stall a full stream until its peer next spoke. Neither was seen in a run.

**For a moment a replica was called serving beside a stale figure for its history.** It did hold the history, but its archive said so in two reports, in the wrong
order. Found by the simulator (seed 1799091514009819, one of 20,000).

**Batch time drifted with the leader's steady clock, while one replica was down and another's clock was wrong.** At half speed it fell four seconds behind, and a
seed with a short window had fresh keys refused as dated ahead. The time now follows whichever of the two wall clocks is much the nearer (seed 1799091514016272; and 1799091798003536, where the leader had slept instead).

**An idle kernel passed its lead back and forth for ever.** The one write of an election kept a slow machine's lag on record for a second, longer than a short election
timeout let it lead. A lag now lapses after one election timeout (seed 1799091514018969). Both were among the same 20,000.

**A leader that had removed itself from a group of one served a stale read.** This broke promise 4. With a single voter raft-rs confirms a read without asking anyone, even
if the leader is not that voter, so one that had missed the news of its successor went on answering. A leader that is not a voter now confirms no read by heartbeats. Found by the
simulator (seed 1799092089015211, one of 20,000); it needs a change to one replica, on another node than the leader's.

**A replica without peers could lead twice in one term.** It elects itself without waiting for any sync, so a crash could lose the
term. Nothing committed was at risk, but a forward is taken once *for each term*: one that had been refused could have been taken
after the restart. It now skips a term at every start, and syncs that first. Found by the ledger, which saw two batches at one
position (seed 332, one of 400).

**After a full disk, one shard's writes were confirmed and never written.** The log told the writes of a retry from new ones by their
ids, and once a node had several shards, each numbered its own. Those of the shard with the lower numbers were skipped: a vote or the
last entries would be lost in silence, and anything later tripped the assertion that a log has no gaps. It now counts. The simulator has
a log of its own and one shard, so it could not see this. Found by the first run of `full_disks_refuse_input_and_recover_when_there_is_room`.

**A kernel that was vouched for dropped, repeated or waited for ever for other kernels' messages,** and a node that had been left out
could be counted as holding the new log. Found by reading, against the promise; see [reopening.md](reopening.md).

**Two deploys at once could both answer 200, and leave kernels on different versions.** Each checked its work by asking one kernel.
No promise was at risk, since activations are logged and a message that meets a version without its method fails like any other; but
the 200 was untrue. A deploy now ends by asking every kernel. Found by reading, and not reproduced.

**Clusters had a default name.** Two of one shape that were both left with it would take each other's disks, whose logs have the same
terms and indexes with other batches in them. The name must now be given. Found by reading, and not reproduced.

**A replica was reported as halted before its halt was saved.** Killed in those few milliseconds, it came back with no memory of it,
rebuilt itself from an agreed checkpoint and served. Its state was right, but an operator who had seen `halted` found it running
unrepaired, with no trace in its log. It still stops at once, but is now `halted` only when that is synced. Found by chaos, in the
27th minute of a run on groups of five. The simulator's judge had excused exactly this window. It no longer does, but even so 2,000
seeds did not find the old bug, so the story `unsaved_halt` guards it.

**Replacing every disk in turn lost the history.** A rebuilt replica was `serving` as soon as it had a checkpoint and the log, and began to
fetch its history only at the archive's next tick, up to a second later. An operator who went by `serving`, and was quick, wiped the last
copy of the early batches; the state was safe, but could never again be replayed from the start. The documents said to look at `history`
as well, and chaos, the simulator and the independent check all did, which is why none of them saw it: the instruments had been taught
the trap. Now the fetch begins with the load, from the peer that has just answered, and a replica is `catching_up`, and its node not
ready, until it ends. The simulator asserts this of every status. Found by `settlements_go_on_while_every_disk_is_replaced_in_turn`, on a
machine fast enough to get through three disks in the time.

**A request that was sent once took effect twice.** Its node forwarded it again, and the copy waited in a paused vat until the key was
forgotten. A suspended node could do the same. See [late copies](late-copies.md). Found by an independent review.

**Retrying an incident parked an unrelated vat, except on a restored replica.** The repair's messages were counted towards the next crank, in
a field that was not saved. See [state outside the checkpoint](hidden-state.md). Found by an independent review.

**New code's messages ran on old code.** A kernel that was away for an hour dropped the installed module, and ignored the error when it heard of
the release. A kernel that lost the release with its batches did the same. See [missed releases](missed-releases.md). Found by an independent review.

## Crashes

**One message after `crank vouch` stopped every replica.** The write-off queued another kernel's reply as if a vat of this kernel had sent it.
That sender's next message was then subtracted from an account that it had never been added to. Found by an independent review.

**One flipped bit in a log file's header could keep a node from ever starting.** The header has no checksum and holds an alignment.
On meeting a torn tail raft-engine allocates that much, and a failed allocation aborts, so the log was never set aside. We now check
that field first. Found by the `log` fuzzer, as an input that took 2.8 GB, after about 17,000 runs.

**A failed sync ended the node with a library's panic and no word of the disk.** Storage turns that panic into an error, but the server's
hook aborted first. Nothing was at risk. Found by `a_failed_sync_stops_the_node_before_it_confirms`.

**A follower that was told to skip ahead panicked in raft-rs.** We called a snapshot applied before it was synced, which the
library does not allow. Every catch-up from a checkpoint died. Found by seed 1, and by 88 of the first 400.

**A damaged log made raft-engine panic.** Meeting damage in an older file, it skips the rest of that file, reads on in the next, and
panics at the gap in the indexes. The node caught that and rebuilt its log, so nothing was lost, but the operator got a backtrace and
no file's name. The dry run now stops at damage in any file that was
finished, and names it; of the test's 445 kinds of damage, the same 351 are still harmless. A file that is cut exactly between two
writes still gets as far as the caught panic. Found by chaos, in its first runs of over two minutes.

## False alarms

**A restarting replica announced that a committed batch was lost**, with every disk good. It compared one peer's news of a commit
with logs as they had been in *earlier* answers. The next round of answers put it right, but by then an operator had been told of
lost data. It now asks afresh, and believes in a loss only if answers given after the news still lack the batch. No check failed:
it was found by reading the errors in a chaos run's logs, twice in eight minutes on groups of five.

**A replica that did not yet know its members announced that no replica had its missing history.** With a damaged log it loads its checkpoint before anyone
has told it who the others are, and its archive took "no peers" for a group of one. It also stopped waiting for the first batch of that gap, so with a gap
of one batch it would have been `serving` without it (read, not seen). The remark had been listed as out of the simulator's reach, and so was not counted. An
independent check made it fail a seed instead, and 4 seeds of the first 1,000 failed (184 is one).

## Stalls

**A kernel that had lost every log never said that it was shut.** Since members are read from the log, none of its replicas knew any, and each took itself for a
newcomer. Nothing was lost, but the operator's cue to vouch never came. Now, if all the wanted nodes answer and most of their disks are marked damaged, it is shut. Found
by `lost_disks::with_every_log_lost_it_goes_on_from_a_checkpoint`.

**A replica that replayed from an old checkpoint stopped for good.** It runs no further while three checkpoints wait to be sealed,
and counted those held at its gate. The gate opens on a hash that the leader can confirm, and a leader that had itself restarted
held none that old. Now only those with the archive count. Found by the demand for rest (seeds 455, 951 and 1270 of 2,000).

**An archive gave up on a checkpoint that was larger than its budget**, as soon as the next one came, and before any vote could
come back. The replica loaded again, sealed the same two and gave up again: 2,000 elections in a minute. It took a budget of 11 KB
to show, and would take a checkpoint of 512 MB in production. Eight may now wait whatever their size. Found by the demand that
clients finish (seeds 329 and 1623 of 2,000).

**A drill given to a halted replica struck after its repair.** So three of five diverged at once, no hash had a majority, and the
kernel rightly stopped. A drill is now for the kernel that is there. Found by the same demand (seed 804 of 2,000).

**One damaged log kept a group shut that had never been founded.** The other disks were blank, so all three looked lost. It now
takes a majority of damaged ones. Found by seed 250 of 400, where it was at first put down to the simulator, and fixed with the
model check of rejoining.

**A leader that was hemmed in refused for ever.** In a group of five it could reach two followers, one of them with a full disk.
That was a majority for keeping its office and none for writing, while three healthy replicas could all reach each other. It now
hands over when it is blocked and some followers are out of its hearing. If it is the preferred leader it gets the office back,
so for as long as both faults last the kernel serves only part of the time ([since made rarer](bugs/leaders-never-stay.md)). Found by the siege (seeds 5010455 and 5015053, two of
30,000).

**Four in the log, and one in filling in history**, found by the storage crate's own tests and by reading raft-engine: see
[log-recovery.md](log-recovery.md) and [checkpoint-layers.md](checkpoint-layers.md).

**A leader's queue, once long in time, never cleared.** It was bounded in requests and bytes. With a kernel that took 30 a second
and room for 99, each waited three seconds; by then its door had sent it again and its client had given up and retried, so the queue
stayed full of copies a minute after the last fault. A leader now also refuses input while the oldest request has waited half an
election timeout. Found by the demand that clients finish (seed 5029601, one of 30,000).

**A replica that replayed from far back gave up, loaded the same checkpoint and gave up again.** The gate released a hundred batches
at once, their checkpoints overran the archive's budget before the next heartbeat could bring a vote, and the leader no longer knew
the early roots anyway. Allowing eight checkpoints had only made this rarer. A replica now loads nothing older than what it knows a
majority to have archived, so the second try fetches a peer's. Found by the demand to recover, in 25,000 seeds with concentrated
mixes (40004095, with `--only rollback,diverge,pause,partial-partition,kill,echo,slow-disk`).

**A rotten landmark stayed for ever.** They were left out of the scrub because nothing depends on them. They are now read in turn, and deleted if damaged. Found by the
demand to recover (seed 10004, about one in twenty).

**The scrub read one segment a second, however small.** With frequent checkpoints it barely outran the history's growth, and a damaged
segment was still there after two minutes. It now spends its budget of bytes. Found by the independent check of the promises, and
by the simulator (seed 100020909, one of 25,000).

**A repaired halt came back with a log that had lost its end.** The halt was in the part that was left, and the repair was not. A
halted replica now asks its archive for a checkpoint beyond both the halt and the log, which only a repair can have brought. Beyond the
halt alone would not do: a replica that replays from the first batch, its checkpoint unreadable, can halt short of it. Found by the
independent check of the promises; the simulator cannot find it, since it never ages a log without its archive.

**`crank vouch` sat out its whole timeout while another kernel was shut too.** It waited for a kernel to serve that could not, before
that other one was vouched for. It now returns, and names the kernels that are awaited. Found by running the independent check after
reopening had changed.

**A leader that could not write dropped acks that it had already heard.** With its disk full it emptied its queue, packets included.
Its streams had noted the acks in them and so never asked again, and the kernel kept those messages as unacknowledged; with a full
window it would have sent nothing more until the peer spoke. It took a narrow race, which holding back bare acks made wider. Packets
now stay queued. Found by the demand that streams end fully acknowledged (seed 1799079443001099, one of 6,000).

**A learner that was wanted alone could wait for ever.** It was blank, the placement named nobody else, and the leader's one
greeting was lost. It dropped the leader's entries without a word, as any replica does before it has joined. It now asks whoever
speaks to it and is not among those that it asks anyway. Found by the demand to recover (seed 10126).

**A node took a revoked token again after a crash.** It had refused the token, from a map that was not yet on its disk, and was
then started with every other node down. Tokens are now judged by the map as saved. Found by the test of a node that restarts
alone, on its third run.

**A secure cluster did not find itself again after every address had changed.** Seeds that hold the authority's key knock with their
node's certificate, and a knock took the join secret, so they could not tell each other where they were. A node may now announce its own
move. Found by running the test of changed addresses with TLS on.

**A node hung up without warning after an early answer.** Over HTTP/1.1, a 404, a 405 or a route that takes no body answered before the
body had come, and the connection was then closed under the client's next write. Only the guard's refusals read what was left; now every
request's body does so when it is dropped. Found by Schemathesis on a busy machine, which lost one request in 2,188 to a closed connection.

**`crank replay --receipts` could hang.** It restored kernels on rayon's threads, and the one that compiled a module stole a job that waited for that module.
Receipts are now checked one segment after another. Found by the independent check, which hung on it once.

**Any client could stop a kernel for good.** A batch counted only its inputs' arguments, so a burst of ids of a megabyte made one log entry that
no frame could carry. Heartbeats still arrived, so the leader stayed, and every replica said `serving`. The door now refuses such names, a batch
counts encoded bytes, and a leader that gets nowhere says why and steps down. Found by an independent review. [Size limits](size-limits.md) has its siblings.

**A panic in one kernel ended the process, and again at every start.** The node's other kernels went with it. The server now catches a panic
in a run or in an archive's order, and that replica halts. Found by an independent review.
**`crank vouch` reported failure for a kernel that it had reopened.** It asked once for what the reopening found, and the new leader refuses reads
until a majority has caught up, which took three seconds while two blank disks fetched a checkpoint. It now asks until its timeout. Found by
`checks/promises` (`lost-disks`) on a busy machine.

## An independent review of the SDKs and upgrades

It read both SDKs, their macros and compiler, the kernel's code for apps, shapes and releases, and the deploy routes. It found no way
for a client to stop a kernel, and nothing that differs between replicas. Each of these failed in a test before its fix.

- **A migration's result was compared with nothing.** A module whose `up` made other fields than its code read was accepted, and a purse
  of five coins read as empty. Manifests now carry that shape, and a deploy compares it with the next.
- **A TypeScript actor whose first values came from `Date.now()`, `Math.random()` or `ctx.caller` got new ones at each delivery,** since
  it looked unchanged and was not stored.
- **An actor that had written only rows had no stored root,** in either SDK. It skipped its migrations, and did not exist once its type
  gained a constructor. Writing a row now stores the root.
- **The schema check passed two changes that lose data:** `f64` to `f32`, and any change to the values of a map whose keys went from
  integers to strings.
- **A Rust map with integer keys could not be read** as a TypeScript `Record`, or in Rust with string keys, though its JSON could.
- **A `#` method or an `accessor` field of a TypeScript actor worked until the actor was stored,** and then threw. The build refuses them.

One limit remains, and `docs/guide/upgrades.md` now states it: a field that a call sets to its first value stores nothing, so it follows a
later version's first value. That has since been [fixed](bugs/first-value-forgotten.md).

Suspected from reading and not reproduced: methods are compared only with the active version, so a field that one version drops and the
next brings back with another type could fail an older timer; and a page of rows is limited by its size before migration.

An independent check reproduced two more of its suspicions:

- **A TypeScript union dropped members that its type declares.** A value with an unknown member fitted no type exactly, and then took the first
  that fitted at all, in the order of the schemas' text. It now takes the one that keeps most, both when it is read and when it is written.
- **To assign a new `Map` or `Table` to its field succeeded and cleared no rows,** so `*self = Self::default()` left old rows to be read.
  It now fails the delivery and says what to do. It cannot clear them, since a map may hold more rows than a crank can remove.

**`crank replay --receipts` and `crank node --restore` could hang.** They restored kernels on rayon's threads, and the one that compiled a module
stole a job that waited for that module. The first fix only made the receipts serial, so the restore still hung with 16 threads. The sandbox now
compiles on a pool of its own, whoever calls it, and receipts are checked in the replay's pass. Found by the independent check, and then by a review.

**An independent review of the audit code** read all of `crates/audit`, `crates/cli/src/export.rs`, the commands in `crates/cli/src/audit` but for
`actor.rs`, `console.rs` and `words.rs`, `crates/server/src/restoring.rs` and `docs/operations/auditing.md`. Each of these has a test that failed before its fix:

- An export with a whole kernel left out passed `history verify --keys`. Nodes signed the settings only inside a hash that the asker chose, so an
  auditor's token was enough to have other settings signed. Each node now signs its own.
- `what-if` on several threads missed a difference in a task that had waited for more than eight segments, so `--check` could pass. The limit is gone.
- A trace ended at a delivery that a failed migration had held back. It left out all that followed, and listed nothing as pending.
- Traces and tables gave rows' keys in hex if the map was newer than the request, or its release had come in a packet.
- A true receipt was called false if an operator had decided its request's outcome.
- A receipt's result was compared after integers of more than 64 bits had been rounded.

The documents did not say that receipts hold the earlier batches only in a replay from the first. These were suspected from reading, and have since
been reproduced and [fixed](bugs/README.md): `changes` and `what-if` may give the keys of a retired map in hex; a trace may list as pending a timeout that was cancelled
while overdue behind a backlog of alarms; and without `--keys` nothing compares a checkpoint's summary with its history before a restore.
These were suspected and proved unfounded on reading further: repeated records that cancel in a root, forged packet headers, and a wiped founder
that restores again.
**A slow archive on the leader stopped every replica's checkpoints.** The leader marked none while its own archive had one to seal. Logs grew without
limit, and past 1 GiB every replica wrote a segment that the reader refuses, and counted it as history. A follower with a slow archive also kept its whole log.
[Slow archives](slow-archives.md) has the fix. Found by an independent review.

**After a restart, segments were deleted whose copies in the shared store had not been read.** The courier compared the newest, and the archive deleted
all before it by name, so a damaged copy in the store could become the only one. The courier now begins with the oldest segment on the disk, and names those that may be
deleted. Found by an independent review, from reading.
## An independent review of TLS, tokens and the shared store

It read the `trust` crate; the server's joining, handshake, guard and every route's check of roles and scopes; and the shared store with
its readers, pruning and downloads. It found no way past a token's role or scopes. Each bug below has a test that failed before its fix.

**After `crank vouch`, the shared store mixed two histories.** The store still held the segments that were given up. The new segments ended at other
batches, so they were stored beside them and pruned from the disks. Readers go by names, so nodes gave wrong hashes and an export did not
replay. A courier now refuses to store a segment that overlaps another, and a reader uses the store only as far as its own `stored`.

**A stranger could stop a node through the peer port.** That port took 4,096 silent connections whatever the limit on open files was. With a
lower limit, the archive could not open a file, and the node stopped. The port now takes a share of that limit, as the clients' port did.

**A node read another cluster's store.** Only the courier checked the store's owner. A node whose `--archive` named the wrong store gave out
that cluster's segments and hashes as its own. Every use of the store now checks.

**A node did not start while a shared folder was away.** It opened the folder at its start. It now opens it when it first needs it, and tries again.

**A removed node could announce a new address, and was told where other nodes had moved.** It is now refused.

Suspected from reading, and not reproduced:

- A store that lacks an early segment, which no disk has either, stops the courier without a warning.
- A kernel that comes to a node whose disk has no free block cannot make its folder, which would stop the node.
- A node reads its join secret once. If that is replaced and the node's certificate then expires, it needs a restart.
- A seed that was away while a node was removed may renew that node's certificate before it hears of the removal.
- A principal's allowance counts the bytes of requests and not of answers, so a view with a large result lets it hold much memory.

## Found by an independent check of placing and splitting

**Trades piled up at the first firm while the second firm's kernel was down.** With the contract on a third kernel, that kernel
sent nothing to the one that was down, and admitted all 450 of 450 trades against a limit of 40. Each left a hold, and in the end the first
firm would have been parked. The first firm's kernel now warns the contract's, which refuses only the requests that would take that way.
Failing the trade at the first firm would have spent its key, and refusing all trades of either firm would have outlasted the outage.

**A view that read two totals never had an answer once its actor was split.** Each run had the results for one asset and asked for the
other's. The kernel now has such a view's branches read for all assets.

**A handler could make a call after `Undone`**, so that its caller heard `failed` of a request that went on to have effects. The Rust SDK never
did. The handler must now end in that crank, with no call open.

## Found by the simulator's operator and heavier clients

**A whole group loaded its kernel again and again** (seed 879). After a long replay the gate released many checkpoints at once, and the
order to keep the first queued behind the last seal. Every archive exceeded `sealed_bytes` and gave up before it got there. An archive now
gives up only if it is still over that budget two ticks later. The seed had a budget of 9 KB; the default is 512 MiB.

## Found by testing the tools on split actors

**A branch's events carried the branch's name.** A token scoped to `sale/shoes/*` did not hear them, nor did a reader that asked for that id,
and a token scoped to `sale/shoes@*/*` did. The kernel now gives an event the id of the actor as a whole.
**A timely repeat ran a second time** (seed 1799107652000998, with a key window of 0.6 s). It had waited at its node for longer than half the window, so the leader
answered that it was too old. The door took that for a wrong clock, dated the call anew and sent it again, by when the first request's key was
forgotten. The door now corrects its clock but keeps the time that the call has waited, and gives up at a second such answer. The judge had excused this, and found it once it was tightened.

**A split actor might never work again after a forced recovery** (seeds 1673 and 1799107652000649). The escrow protocol assumes that no message is lost
and that no part goes back in time. After `crank vouch --accept-loss`, reads of such an actor can time out for ever, or its kernels never come to rest.
The simulator demanded that the cluster work again, so these seeds failed. That has since been [fixed](escrow-recovery.md).

## Found by an independent review of split actors

**A firm with long symbols failed its trades when it became hot.** A split sends the names of up to 512 KiB of accounts to every kernel. With 128 kernels and
symbols of 1,000 bytes, or 256 and 40, that took more than a crank's fuel, so the trade that should have split the firm failed. A split now also
limits what it sends to all kernels together.

**`balance` ran out of fuel with 2,000 symbols on 256 kernels,** and the branches' results, at 9.7 MB, were over their limit too. The sum copied each name
and compared it three times. It now borrows the name and usually compares it once, which raises the most that it adds from under 384,000 amounts to over 570,000.
The limit on results is 14 MiB. The cost still grows with assets times kernels, and [splitting.md](../docs/limits.md#split-actors) says where it ends.

**Readers of a very large balance slowed the home's kernel.** With 11 MB of results for each read and 32 readers, the median of a trade on that
kernel went from 2 ms to 78 ms, and the worst took 1.1 s (a debug build on a busy machine). Passes were spaced by their branches, and are now spaced by their bytes too.
The limit is for one read through one node, so many different reads of such a firm still add up, and each pass still holds the kernel while it runs.

Nothing was found in these, all on real nodes: about 6,000 trades near 2^63 with splits and merges between them, checked against a model, on 1, 4 and 64 kernels;
20,000 symbols; the longest ids; a TypeScript actor that sold out exactly; and three restores from exports taken while thin firms traded, split and merged.
**A split actor might never work again after a forced recovery** (seeds 1673 and 1799107652000649). The escrow protocol assumes that no message is lost
and that no part goes back in time. After `crank vouch --accept-loss`, reads of such an actor could time out for ever or leave out new trades, or its kernels never
came to rest. Kernels now tell the parts of a loss, and the home merges and corrects itself: see [escrow-recovery.md](escrow-recovery.md).

**A wiped replica halted as if a forced recovery had left it out** (seeds 899, 2607 and 7942 with `--only majority-wipe`). It had been vouched for, had fetched a
checkpoint of the old era, and was replaying from there. Its log was over the limit, so it cut the log beyond the reopening. The check for another past then saw an old
checkpoint under a log that starts in a new era, and halted it for good. The check now runs before the cut, while the log still shows where the checkpoint belongs. The judge was right, and is unchanged.
Such a replica also halted if the *leader* made it skip into the new era before it had run the reopening. That was found by reading, and then reproduced in three ways.
A replica now saves the latest era that its disk is known to belong to: it was empty when that era's leader first spoke, or it has committed an entry of that era beyond its checkpoint.
It may skip within that era. One for which neither is so still halts, since it cannot be told from one that was left out.

**An export could fail just after a forced recovery from checkpoints alone,** with `no reachable replica of kernel 0 has an intact copy of batch 96`.
`with_every_log_lost_it_goes_on_from_a_checkpoint` failed twice in about 35 runs. A segment is written before its manifest. If the nodes die between the two and
lose their logs, the kernel reopens from the checkpoint before, and that segment holds batches that were given up. Replicas still offered it, so the export took its end
for the end of the history, and the next checkpoint deleted it. The history had no gap. A replica now offers no segment beyond its kept checkpoint.
The disks of the first failures were not kept, so the cause was found by reading. A new test makes such disks, and gave the same message before the fix.
A replica without a readable manifest still offered all its segments, and any replica gave such segments to its peers. Peers now get none, and a replica that runs from the first batch offers none.
To offer none at all was wrong, as an existing test showed: they may be the last intact copies. An export now takes them only for batches up to another replica's checkpoint of which it has no other copy.

**Segments that were given up could still count as history.** A replica kept its own if it fetched a later checkpoint first, took a left-out peer's, and could replay
its own in place of a checkpoint. An export took any segment with the right name. All were found by reading and then reproduced. One rule replaced the
special cases above: see [given-up-segments.md](given-up-segments.md).

**After a forced recovery, retrying a dead letter could make a branch that its home does not know** (seed 9118820 at `0465ac0`, the only failure of 20,000).
The recovery wrote off a firm's `open` to one branch, and the firm merged. The operator then retried that dead letter, and a later trade on that branch's kernel was
answered `settled` but did not show in the firm's balance. A kernel that hears of a loss now drops the arguments of the escrow's dead letters, so they can only be discarded.
A branch could not have ignored the message, since it keeps nothing once it has merged.

**Tidewater opened contracts that could never trade.** A party's id could be longer than 255 bytes or be a branch's name, and a symbol could be too long for
a row's key. Each `settle` then failed, and the contract's id was used up. `open` now fails and names the field. The test in `terms` opened such a contract
before the fix. `tidewater-nine` is kept as it was, and still opens them.

**A kernel stayed shut after it was vouched for** (seed 9216064 at `798341a`, the only failure of another 20,000). The survivor had a checkpoint of batch 3. A leader
had just made it skip to batch 5, and the other two disks were wiped before it could fetch their checkpoint. Its log held no batch, yet everyone waited for the checkpoint
that it started from. The only way out was to leave that node out, and with it the last checkpoint. A replica that is vouched for now drops an empty log once its
archive has found no checkpoint for it, and the kernel goes on from the furthest that is left. A log with batches in it is still kept, for the operator to decide.

**A deposit of zero differed between the two SDKs.** Rust wrote the account and TypeScript did not. No amount was wrong, but the twins' test saw it once
it deposited a zero. Rust now skips it too, as both do for a change of zero.

**An export from the shared store failed whenever the store had a tail,** with `no reachable replica of kernel 0 has an intact copy of batch 4`. The store has no
manifest, so `ed00d99` took its segments for ones that may have been given up, and its tail for one that starts at the first batch. The rule in
[given-up-segments.md](given-up-segments.md) has replaced that code. The restore test in `split_firms` showed it.

**An escrow's message that failed at its receiver gave a wrong refusal, or lost accounts.** It became a dead letter, and later messages went on without it. Two tests
upgrade a shop of 6,000 assets from Rust to TypeScript while a message waits that TypeScript lacks the fuel for. A branch that had failed to open answered a recall with
nothing, so a sale of 60 out of 60 was refused. A merged branch's accounts became a dead letter that was too large to be kept. Such a message is now held back, as
after a failed migration, until the next release or a `resume`. The other actors of its vat wait with it. Quotas, pauses and parking only ever delayed these messages.

**A slow run could hold up other kernels while threads slept.** One thread is woken for several runs that look short. If the first had to compile a module,
those behind it got another thread only when further runs came, and on a quiet node none come. An independent check found it by reading, and a test of the pool
showed it. The node now looks every 10 ms while a run is out, and a thread is woken for each run that has waited that long.

**A stream stopped for good when the connection between its two leaders closed and could not be made again.** Followers should then have carried its packets.
But a node forgets a leader whose connection closes, only that leader could name itself again, and a packet needs a leader's name. No answer was wrong. The story `cut_link`
missed it, since its cut is silent. The independent check met it on both clusters that had its new fault `cut_between_leaders`. Relayed packets now go to the route's
last known leader, and a stream keeps its relay when it finds the same leader again. The first fix kept that name in the stream, and an independent check found it
incomplete: a leader that was elected, or a stream that was first used, after the connection had closed had no name, and waited until the link healed.
Two leaders that had never heard of each other still waited for their link, which has since been [fixed](bugs/leaders-never-met.md).

**The load generator never caught up once it had fallen behind.** One run at peak settled 66,000 a second with half of the machine idle, at a p99 of 27 s.
The generator gave all overdue orders to one of its threads. They now take turns, and offered 330,000 requests a second the same cluster settles 198,000 where it settled 80,000.
Our first guess, Tokio's budget for a task, had been dealt with long before. Earlier figures for paced runs far beyond saturation may have measured this too.

**A relayed packet could name an old leader with the next term.** That node would have answered that the next term was over, and the sender would have ignored the real
leader for two election timeouts. Found by an independent reading, and not seen in a run. A route now remembers its last leader with that leader's own term.

**A command was refused because its module "is not installed",** for which the simulator knew no cause (seed 77003621 at `f68bfad`, the only failure of 4,000).
Whether the system or the simulator's expectation was wrong was not known then. It was the system, and has since been [fixed](bugs/late-install-drops-next-module.md).
