# A node that stops answers 202 before the call's time limit

**Open.** The rule `shape` of the independent check found it, on an overloaded machine. It breaks D1. The answer is true, and nothing is lost.

**Cause.** A node that stops [answers its open calls](clean-stop-drops-open-calls.md) after 1.5 seconds. `96095e44` hung up instead, which was worse.

**No fix was tried.** To wait for each call's own limit would break N148, which bounds how long a stop takes.

**Test.** Its reproduction is expected to fail.
