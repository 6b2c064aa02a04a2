# Rejoining after a restart

## The problem

Plain Raft loses a committed entry when one replica of three comes back on an old disk; the model does it
in five steps. An old disk cannot be told from a good one by looking at it, so the check has to run at every
start, and must therefore be cheap: no election, and no stall for the rest of the group.

The outline was clear from the start: abstain, ask the peers, adopt the highest term, and keep a floor under
votes. [docs/operations/recovery.md](../docs/operations/recovery.md) has what was built. Only that was built and checked. **Every
other option below was rejected by reasoning alone.**

## The hard part: three of four

A group of five should take a restart while one member is down. But the member that is not heard may be a
leader that has already counted the old boot's acknowledgement, and a witness may complete that majority
*after* truthfully saying that it lacks the entry. Michael, Ports, Sharma and Szekeres describe this hole in
diskless recovery. The model reproduces it in 17 steps.

| Option | Why not |
|---|---|
| Always hear from all | Five replicas would then bear overlapping restarts no better than three |
| Have the witnesses raise their term | Safe for acknowledgements, but every restart is an election, and an unheard candidate may be any number of terms ahead |
| Rejoin under a new id, as a learner | Needs a leader and a membership change for each restart, as any restart may be a rollback. A whole group could never restart |
| One group-wide epoch, raised by whoever rejoins | A delayed bid from a dead boot can outrank the live one, and brings back the epoch in which the old acknowledgement counts |
| An agreed roster of incarnation numbers, kept in memory, where a replica outbids stale entries about itself | Our first sketch, and the same hole. An old boot outbids, tells only the leader, acknowledges and dies. The new boot bids lower among the witnesses, who then *upgrade* to the dead one. It can be closed by having each bid witnessed, but then a running leader must sometimes abstain |
| An agreed roster holding every boot ever heard of | Plainly safe, but it grows with each restart, and each way of pruning that we tried reopened the hole. Demanding equal digests also drops everyone's messages while a change spreads |
| **Passes and first-hand rosters** | Chosen |

The mistake shared by the numbered options is to *order* boots by something that a replica with no memory
has to choose. A round trip orders them for free: whoever shows the pass that I issued after meeting one
boot is a later boot. And replicas need not agree. It is enough that a leader doubts a member whenever a
witness's roster changes to something other than its own. A false alarm costs one probe of one follower.

The price is a longer handshake. A restart in a group of five takes 73 messages on an orderly network, where
a plain question and answer would take 8. We have not tried to trim that.

## What else changed on the way

- **The floor is not saved.** The sketch saved it. But every start asks again, so a saved floor adds nothing
  within the fault bound, and it would outlive the entry that set it.
- **Floors must be able to fall.** The leader writes an entry, the group restarts, all take that entry as
  their floor, and then that one disk is lost. Nobody can ever be elected, after a single bad disk. When all
  members answer, logs alone decide. So that this does not paper over a real loss, replicas also pass on the
  furthest commit that they have heard of, and stay shut if no log reaches it.
- **"A halted replica never leads" deadlocks**, in six steps: it has the longest log and the group restarts.
  Its log cannot be left out of the floor, as it may be the only good copy. Entries are inputs, which
  divergence does not taint, so it now leads as a caretaker that only passes them on.
- **Answers must date from one time.** With at most two bad disks at once, a slow asker can still catch each
  of three at its worst. Meeting a new boot voids all answers.
- **A new group forms in two steps.** Otherwise a member that was merely slow to start still has a blank
  disk, and one real loss then looks like two.

These were found by reasoning, and the model confirms each by breaking the rule. The model itself found one
bug in the first version: a single damaged disk shut a group that was still forming, in six steps.

Reading the node against the protocol found three more, all outside what the model describes:

- A replica called itself caught up, and its disk whole, while that was true only in memory. Both now wait
  for the sync.
- Damage sets a log aside but leaves the archive. If an operator vouched when no log reached the newest
  checkpoint, the kernel stood at that checkpoint while the log began again below it, so new batches would
  never have run. The log now resumes at the checkpoint, in a fresh term. Keeping the true term with each
  checkpoint would be neater, but checkpoints can be rebuilt from history, which has no terms.
- An operator's word lasted until the replica caught up, so a later partition could lower its floor to
  nothing. It now holds for one verdict.

## Making the real module checkable

- Passes and editions count up for ever, and by different amounts on different paths. The code only compares
  them, so the model hashes their *ranks*. The values that it runs on are untouched. That needs private
  fields, which is why the model lives inside the crate.
- A handshake takes several messages, and interleaving all of them looked hopeless. A step is a whole
  exchange, and a budget of exchanges may be cut at any message, which then strays.
- A rollback goes to any log that ever existed, so that states need not remember each disk's past.
- Progress is checked by running a fair schedule from every state. That is stronger than finding one path
  on which the group commits.
- We guessed that a group of five could be searched freely. One proposal and one restart, with no election,
  is already 3.8 million states. Hence the scripted openings.
- We guessed that random walks would cover the rest. In groups of five they find 10 of the 12 broken safety
  rules that apply there, most within 10,000 steps, but miss the unheard leader and the bad disks in turn after
  three million. The simulator is likely to be as blind to those two.
- stateright's `timeout` does not stop a breadth-first search on one thread; one grew to 55 GB. Searches are
  now depth-first where they can be, and all are capped by steps.

## When members change

That came later: see [membership.md](membership.md).
