# Requests that wake together can send more than a kernel can hold

Reproduction: `kernel/quotas::the_letters_of_requests_that_wake_together_are_bounded`, which is expected to fail

## How it showed

600 small requests to as many actors were admitted, and slept until the same moment. Each then sent a message of 1 MB that fails. All 600 became dead letters, though a principal's are [stopped](letter-dropped-with-its-senders.md) at about 256 MiB.

## Cause

All of them had sent before the first message failed, and the stop counts only letters. Messages that wait are bounded by refusing new requests, and by parking one vat that has sent too much. Neither reaches admitted work in many vats.
That was always so, but the letters beyond 512 MiB used to be dropped. Now the memory stays taken until an operator closes them.

## Still open

No fix was written. These were reasoned about:

- To put off a timer or a sleep that sends much while its kernel is overloaded would pass the test. But timers would then overtake each other in any ordinary overload, and it would miss messages for other kernels, and cranks that a reply began.
- To count waiting messages towards the stop would reach those. But it would fail the middle of requests whose messages are only waiting for a slow or paused actor.

It takes a method that sends far more than it was given, after a wait, and very many calls of it at once.
