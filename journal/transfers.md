# Transfers, and waiting for funds

**Problem.** To settle among more than two firms, an app had to write its own two-phase commit from holds and calls. To wait for funds it had to poll.

**Roofline.** Escrows on several kernels need two round trips: one to hold and one to commit. That is four deliveries for each party, or about 10 µs.
A wait needs no work between its beginning and its end, however long its line is.

**Chosen.** [The rules](../docs/guide/transfers.md). Only this design was built, so the reasons against the others were not measured.

## As a transaction

Since format 7 a workflow's transfer is a call to [a transaction](transactions.md) with no guest. The section after this one describes the two-phase commit that it had before, and the figures are of that too.

- **It blocks no lane.** A message's transaction does, but this call is in the lane from a vat to itself. One silent party would have stopped that vat's other transfers, and their deadlines with them.
- **Its caller names it.** The name is its birth, so it stands in line from the moment of asking, its caller finds it without a search, and the places that format 6 left are its own.
- **A hold is taken as the part votes,** and only an abort ends it. Had the commit opened it, a read could have seen a branch end that hold before its home had counted it.
- **An asset whose rights are at branches gets an unsure place.** A side used to wait for the recall and look again. A transaction has no task there, so the home settles such places when the rights are back. To wake the root instead would let a younger change pass meanwhile.
- **The upgrade rewrites no row.** Each waiting coordinator becomes a root that runs at once, and sides are dropped. One in mid-vote is an obstacle, since no kernel alone knows its fate.
- **A commit that is on its way is an open trade, if it is a leg.** The test of generated closes found a workflow that had ended before its home had counted its change towards the imbalance.

A transfer whose deadline is the present moment used to get one try. It is now `Late` if a party is on another kernel.

## A transfer

Each party's *side* is a task that owns its hold, and votes by *calling* the coordinator. So at every moment a hold has a task, and whoever waits has an open call.
Forced recovery then needed little: its roll call finds a lost order, and the side stalls with its hold in an incident.

| Option | Why not |
|---|---|
| A chain, in which each party holds and calls the next | Two commits for each kernel on the way |
| A side answers at once, and leaves its hold as a named row | If the coordinator's batches are lost, no task or incident has that hold |
| Each side registers its own undo | One party that has spent its credit would leave the others refunded, which makes money. The opposite transfer is all or nothing too |
| Consent by a method of the escrow's type | A guest's crank for each party, and holds that pass between handlers. A list in the manifest can name only the app's own types, so no other app is ever in it |
| Signed changes for each actor | They need a check that they add up. Legs from one actor to another cannot be unbalanced, and netting comes with them |
| Sides at the nearest branch | Lines need the home anyway. This is the next step if a split firm gets too many transfers |

## Waiting

A change with a deadline is a transfer with one side, so deadlines, cancels and lines are written once.

- **What waits holds nothing.** Otherwise opposite transfers deadlock, and one short firm holds up every close.
- **That alone does not end.** Two transfers that need the same two accounts each get one, release it, are woken, and begin again. The model finds this if a release also leaves the line.
  So a transfer keeps every place until it ends, and all lines are ordered by when the transfer was asked for.
- **A place reserves an amount, and does not block.** With strict turns, one that has its cash and waits for another firm's shares would stop all payments of a rich firm,
  and a line would drain at one change for two round trips.
- **Changes with no deadline pass.** An ordinary settlement then pays one test of a bit, and an undo is never refused for a line. The price is that they can starve a waiter.
- **In a cancel the coordinator speaks for its sides,** and only while it is at rest. A side that stood still in the middle of a round would keep its coordinator from ever agreeing.

## Figures

`bench-kernel transfers` in the tests' profile, on a crowded machine. It is the CPU time of all kernels together, and each leg brings one more party.

| | 2 | 10 | 100 | 1,000 | 10,000 |
|---|---|---|---|---|---|
| µs a leg, on 1 kernel | 17 | 13 | 11 | 13 | 15 |
| On 64 | 40 | 28 | 25 | 17 | 15 |
| µs to join a line of so many, on 1 kernel | | 78 | 40 | 41 | 45 |
| µs to be woken from it and made | | 66 | 63 | 65 | 70 |
| A client's wait in ms: the median of each of two runs | 10, 13 | 13, 13 | 19, 19 | 57, 49 | 339, 292 |
| The longest | 24 | 26 | 73 | 142 | 475 |

The last two rows are `crank dev` with its three nodes, in the same profile, on eight cores of a machine whose load average was 77 to 138. A run has twenty transfers of each size
among random shops, and five of the largest. The target of 100 ms for 1,000 legs is met by the median there, and not by the longest. No quiet machine was measured.

## Checks

- [The oracle](oracle.md) draws workflows that transfer, fail and undo.
- Until format 7, `escrow/model/transfers.rs` explored two or three transfers between two actors, with deadlines and withdrawals at any moment, and found five planted mistakes.
  The model of a split actor has holds that wait for funds too.
- `lost_transfers.rs` has each kernel lose its batches from each moment of a transfer on. The undo property test draws transfers and waits, and fails and cancels them.
- `cargo xtask sim --transfers` judges the books. 400 further seeds passed, from 1,000 on.

## Undos overtook each other

An independent check found, by reading, that a handler which paid from `a` to `b`, then from `b` to `c`, and then failed, stalled half undone. All undos went out at once, newest first. That order had been enough
while each took one delivery. But a transfer's takes two round trips, so the older one found `b` empty. The property test had missed it, since its ledgers have ample funds.

A transfer's undo now goes out alone. The ids of a failed task's calls tell how far it has come, so no format changed. To send every undo alone would have cost all handlers a round trip for each.
`undo_property::an_undo_finds_the_amounts_that_a_newer_one_brings_back` fails without the fix. An operator's retry still sends all failed undos at once, so a chain may need one retry for each link.
