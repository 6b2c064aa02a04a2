# What an operator may do to a kernel

**The problem.** A stalled settlement "waits for an operator", who could list it and do nothing else. A flooded kernel could not say
who flooded it. Everything added had to replay, and to cost a delivery nothing.

## Mending a stalled task

All of these were reasoned about, and only the last was built.

| Option | Why not |
|---|---|
| Run the handler again | Part of it has happened. It would take a second hold and count the trade twice |
| Resume it from its last image | The image is dropped at the failure, and its undo calls have gone out since. The same code would also fail the same way |
| Let the operator write state | It passes none of the app's checks, and an auditor would see bytes where there should be a reason |
| **Let the operator make calls in the task's name** | |

Tidewater keys a hold by the calling contract, so only a call *as that contract* can commit or release it. That settled it. A repair
needs no task: its reply handle names the incident, and the reply is noted there.

A retry makes only the undo calls that failed. The first idea was to send all again, but an undo must only succeed whether or not its
effect happened; `add(count)` is a fine undo, and cannot be sent twice.

An operator's final outcome does not replace the key's. A receipt that was given must stay true, and a key is forgotten long before a
person has looked. So it is given by the request's id, from the logbook.

## Pausing

A pause is the parking that the run queue already had, with two differences that were found by thinking a settlement through. A parked
vat wakes when its messages have gone, and a paused one must not. And other kernels would have gone on admitting trades with a paused
firm until 10,000 waited, each with a hold open on its other side. So a paused vat is reported busy at its first message.

## Counting heat

An exact count costs each crank a search in a table that is cold among 64 kernels (not built). Sampling every Nth crank misses the rare
one of 100 ms, which is the one to find. So a sample is taken for each stride of *fuel*, and a crank pays an addition and a comparison.

The first version used equal strides. Its test, three vats in a repeating pattern, got 2,331 deliveries for a true 2,000: the stride
had fallen in step with the traffic. Strides now vary by half each way, and the test holds all three to a tenth.

## Rules

A switch that has never switched anything is not tested, so there is a version 2, with one small true change: timers are charged to
the batch that rings them. Kernels are born under 1, so any test can cross over. A replica that meets unknown rules must stop and not
refuse, since a refusal is a result, and would differ from its peers'. A leader refuses them before the log instead.
