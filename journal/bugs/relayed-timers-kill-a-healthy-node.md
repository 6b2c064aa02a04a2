# While one kernel was down, the timers of a second killed the node of a third

**Fixed.** An independent check of the fix for K62 found it. It has the cause, the fix and the test of [relayed-timers-pass-the-bound](relayed-timers-pass-the-bound.md). Its reproduction no longer shows it.

Restarted under the same cap on memory, that node stayed halted with "no stack for guests". That was not looked into.
