# Changing members

## The problem

With 320 machines one is always broken, so replicas must move. Raft has a well-known way to do that. Ours also treats
[every start as a loss of memory](rejoin.md), and a replica that has forgotten a change would ask the wrong witnesses. The
model shows the harm: two of three are replaced, the leader comes back on a disk from before, hears both of the members
that it remembers, and helps to elect a log without a committed entry.

[docs/internals/membership.md](../docs/internals/membership.md) has what was built. **Every other option below was rejected by reasoning alone.**

## When new members take effect

| Option | |
|---|---|
| When the entry is applied, as raft-rs does it | The members then depend on the commit index, which we save only when something else is saved. Two replicas with the same log could name different members, and a witness could not say who they are. It also needs an entry that is no batch |
| **When the entry is in the log**, as in the paper | Chosen. Members are a function of the log. raft-rs never sees a change: we build its progress tracker anew and swap it in |

The members ride in a batch, as its first field. So the history and the chain hash have them for nothing, and finding that
an entry has none costs a look at one byte. We also log the *aim*. Otherwise a new leader with an older placement would
undo its forerunner's change, and one with none could not finish it.

## Whom a restarted replica must hear

| Option | |
|---|---|
| The members in the cluster map | The map is cached on the same disk, and elections must go on while the control plane is down |
| Every list that it has ever heard of | Waits for ever for members that were replaced because they died |
| Rejoin under a new number, as a learner | As before: every restart may be a rollback, and a whole group could never restart |
| **Those named by the furthest log heard of** | Chosen. No list is left without a majority of it, so the witnesses of one list always show the way to the next |

Hearing only the outgoing half of a joint list loses a commit, and so does hearing only the incoming half. The model finds
both, from scripted openings. We could drop the outgoing half once the joint step is known to be committed, and did not: the
step lasts a round trip.

Two rules came from asking how a group could stick:

- **Only voters set a floor.** A leader sends entries before its own write is synced, so a learner can hold the furthest
  log. If it then died, nobody could reach that floor.
- **A replica with no vote may still stand**, after the caretaker's long wait. A learner with the furthest log refuses its
  vote to a candidate in a joint step that needs it.

The bound had to be restated: a minority of *each list that the group has had*. Two old copies of a past group of three
cannot be told from that group. A group that once had one replica has no margin at all for a copy from that time. We looked
for a defence, and every one needed a fresh word from the control plane before a lone replica may start.

## Removing a replica

To delete everything would turn each removed replica into a blank disk of its old group, and two moves would then use up that
group's minority. Instead it skips to the batch that removed it, as it would to a snapshot, and only its archive is emptied.
That one idea gives a sound witness, a referral for doors with an old placement, and a log to go on from if it is wanted again.

It asks to be dismissed, and is not told. A leader that told it would have to remember whom it has not yet reached, for ever.
The price is that data goes about two seconds after the change and not at once.

It skips to the batch that named the members, and not to the leader's commit index. A replica that was taken on again would
need a checkpoint at least that new, and a group whose gate is shut takes none.

A leader never writes a list that leaves itself out. It hands over in the joint step, and its successor finishes. raft-rs
makes no promises for a leader that is no voter, and this way no client waits for an election.

## What the instruments found

We expected the simulator to find several bugs in the first version. The first 2,200 seeds found none, only a check of the
judge's own that was too strict: it forbade a removed replica to delete history that it had fetched from the members *after*
its removal. The next found one, in about one seed of 400: a blank learner that was wanted alone had nobody to ask, and
the leader greeted it only once (see [bugs.md](bugs.md)). The same hole would have held a restored replica whose every
remembered peer was gone.

That run also showed a wrong word. A blank replica that had heard only from blank ones called its kernel *shut*, which is
what every newcomer of a wholly new list sees for a moment. It would have invited an operator to vouch, and so to found a
second group. It now says only what it knows.

Three bugs were planted. A joint step that counts one half fell at seed 23, and a restarted replica that trusts its own
list at seed 444, though there as a replica that never catches up and not as a lost commit. Dismissing a replica before the
members hold its history was **not** found in a search of 90 seconds. We believed that promotion,
which demands nearly as much, hid it. In fact the judge did not demand that rule. [Now it does](replaced-tests-early.md), and that bug falls at seed 141.

The model's first failures were its own: its healing stopped at the first seat that was no member, and its scripted
openings lost appends to introductions, so that a broken rule went unnoticed. An opening now asserts that each change is due.
