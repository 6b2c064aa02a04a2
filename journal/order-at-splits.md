# The order of messages at a split

## The problem

A lane runs from vat to vat, and a branch is a vat. So two actors had a lane for each pair of their parts, and a message in one passed an earlier one in another.

## The options

| Option | Verdict |
|---|---|
| Messages to a branch stay there, and a sender changes lanes only once the old one is empty | At a merge, the branch's backlog takes a round trip for each message, and its sender waits for all of it. One handler that sends through `nearest` and then to the home cannot wait for itself |
| A branch's messages ride through the home | Two branches reach the home in two lanes, so the later can still come first |
| A branch sends by a call to its home | Exact, also for workflows. But each call runs its transaction again, so 3,000 messages take 3,000 runs |
| The build forbids `send` at a branch | It cannot see which methods run there, and it refuses what the manual allows |
| **One-way messages go from home to home** | Chosen |

## The design

One-way messages have the lane that they would have with no split, so nothing happens to them at a split or a merge. A handler that would send one at a branch is taken back, and its next attempt goes to the home.

That alone would let a call to a branch pass a message to the home. The caller's kernel does not learn when a message is delivered, so it notes the lane (`HomeLanes`), and asks the home's kernel every eighth batch. Calls go to the home until that has said that the lane is empty.
In the other direction, the branch is on the sender's own kernel, so a handler simply waits for its earlier calls there, as it does for any lane.

## What it costs

- A split no longer spreads one-way messages, nor the handlers that send them. Such a handler runs twice.
- A vat's calls go to the home from when it sends there until about eight batches after the delivery.
- A lane's entry, and two small frames, for each burst of messages to a type that can split. A trade sends none.

## What is left

These would need a branch to ask its home before it acts, or a workflow to move while it waits.

- A *call* that an actor makes at a branch can pass a message that it has sent earlier from its home.
- A workflow that has already waited at a branch sends from there. One that has waited anywhere does not wait for its actor's unanswered calls at a branch.
- A workflow's call can pass an unanswered call of another workflow of its actor, if the callee splits between the two.
