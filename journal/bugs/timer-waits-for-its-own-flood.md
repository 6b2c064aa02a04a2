# A timer that would end a flood waits for that flood

Reproduction: `kernel/backlogs::a_timer_ends_a_flood_that_goes_on_until_it_runs`. [K62](k62-timer-waits-for-its-own-flood.md) has the later fixes, and what is still open.

Found by an independent check of [messages-under-way-have-no-bound](messages-under-way-have-no-bound.md).

## How it showed

In an independent check of [messages-under-way-have-no-bound](messages-under-way-have-no-bound.md). An actor kept 560 messages of a megabyte going round, by sending itself another for each, until a timer of the same
principal and method would set a flag. That timer also sent one small message. Nineteen days after it was due it had not run. With the stop switched off, it ran.

## Cause

That fix puts off a timer or a sleep that sends, for as long as half a GiB of its own kind waits. It relies on those messages being delivered in the end. These are, but each delivery sends another, and nothing stops a crank that a message began.

## What was tried at first

One fix was built, and not kept. The oldest crank that was put off ran anyway after ten minutes, one at a time on each kernel. The test passed with it. But the bound was gone: of 63 sleeps that each had a megabyte
for a paused actor, all had sent it after eleven hours, and a timer that repeats would go on for ever. A long pause or outage is far likelier than this flood. A slower pace only moves the harm, since the timer that matters waits behind all older ones.

No rule can keep both promises in every case. Beside such a flood, let a repeating timer start one more message going round each time. If it always runs in the end, memory has no bound, and the kernel cannot tell it from the timer that ends the flood.

These were only reasoned about:

- To let one crank through each time that the stopped calls' messages have all been delivered once would keep the bound for a pause or an outage, and is the best that is left to try. It needs a saved count for each of those calls, told to the peers, and an order among the cranks.
- To let a small message through would bring back the likeliest case of the old bug: very many timers that each send a little every second, to a kernel that is down. The kernel cannot tell those from the timer that ends a flood.
- To let it through only from a task's last crank, or into an empty lane, would leave the timer that goes on, or that writes to the flood's own receiver.
- To count only what timers and sleeps have sent would end this, but no longer bound a timer whose small message has a handler send a large one.
- To undo the fix is worse. The old bug can exhaust a node's memory, which stops everybody. This one holds up only the principal and method that keep half a GiB going round, and loses nothing.

A timer that sends nothing is not put off. By reading, the timer also runs once a request of another method has ended the flood.
