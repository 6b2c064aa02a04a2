# Reads at one moment

[Reads that wait](reads-that-wait.md) has since replaced its pacing, and shortened its fences.

## The problem

A fence held a leader's outputs while its kernel ran on. A reader of another actor saw past it, so two reads could each be early at one root and late at the other ([the fork](bugs/reads-of-two-actors-fork.md)).
The home ran on too, so a read learnt of new roots after it had asked the old ones, and then asked all kernels. Each actor had its own rounds, and a view was tried up to five times before it asked anybody.
Under overload, parts stay open for longer. On 320 machines, passes rose from 730 to 63,000 a second while reads rose sixfold.

## The options

These were compared by argument. Only the chosen one was built.

| Option | Verdict |
|---|---|
| Let no reader past a fence, and keep running | The home's view must be at the fence's batch too, and the kernel keeps no old state. Readers would wait for each other's fences in circles |
| Wait for the parts that had voted on arrival | Two more vote later, and their commits reach two actors in opposite orders |
| Wait until no part is open | Exact, but a busy firm never gets there |
| Read at a logical time | A transaction that starts after another's answer can have the earlier time |
| A shared lock on the actor, which bars new votes | Exact, and stops only that actor. But each read is a logged input and a lock for each actor, so its cost grows with the reads. It waits for whole transactions, which get longer under load, and bars the hottest firm's trades meanwhile. It also needs every kernel that those transactions wait for, and a lock at each branch |
| A fence stops the leader from *cutting* batches | Followers never run ahead, but a plain read may be answered from before a batch that was cut earlier. With a slow commit that closes a circle: T, a read that shows T and not U, U, a plain read without T |
| **A fence stops the leader from *running* batches** | Chosen |

## The design

A transaction is decided when its root's leader runs the batch. No gate releases a batch that the leader has not run, so behind a fence there is nothing to hide from anybody.
While all of a round's fences stand there is a real instant at which each kernel is as it was read. A plain read has such an instant anyway. The instants order all reads and all transactions.

- **The home is fenced first.** Its open parts cannot change, so the roots that the view names are exactly those that it needs.
- **One round serves all waiting reads of a home,** and asks each root once. Its period is at least three times its length, and 125 µs for each kernel. So the fences that a home raises depend on the round trip, and not on the reads or the open transactions. Each distinct view still runs twice.
- **Rounds start on a grid of the wall clock.** Standing still does not overlap by itself: 64 homes that each stop a kernel for a third of the time would stop it for good. Periods are powers of two, so the rounds of all homes coincide. A home that has been quiet for as many periods as there are kernels starts at once.
- **A leader still protects itself,** for when clocks disagree. A lease counts from when a batch began to wait, and no new standstill begins while batches have waited for over half of the time.
- **A silent kernel costs a home one wait,** of 25 ms as a rule. After that, reads that need it wait for a probe, and fence no other kernel.

This deleted the queue of outputs behind fences, the limits on what followers are told and on which checkpoints are agreed, the rounds for each actor, the repeated tries of the plain view, and the fallback to all kernels for a whole actor.

## What it costs

- A kernel runs nothing for about a round trip in each round that reads it. Batches are still cut and saved meanwhile.
- A read of a whole actor with open parts now always fences their roots, where it often got by with a retry.
- A read that follows others closely waits for the grid: three to six round trips at most.

## What is left

It has not been measured on many machines. The grid is only as good as the clocks: with an error near the period, leaders refuse fences and reads slow down.
A split actor still takes one message to each kernel for each distinct question. One message for each kernel and round would do.
