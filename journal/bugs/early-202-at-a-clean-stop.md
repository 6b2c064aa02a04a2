# A node that stops answers 202 before the call's time limit

**Fixed.** The rule `shape` of the independent check found it, on an overloaded machine. It breaks D1. The answer is true, and nothing is lost.

**Cause.** A node that stops [answers its open calls](clean-stop-drops-open-calls.md) after 1.5 seconds. `96095e44` hung up instead, which was worse.

**Fix.** Such a call gets 504 `unknown`, which says to retry at another node with the same key. The clients do that, and so wait out their own limits. To wait for each call's limit here would break N148, which bounds how long a stop takes.

**Cost.** A client that sent no key no longer gets the request's id from a node that stops.

**Test.** `a_call_that_outlasts_a_clean_stop_is_sent_to_another_node_and_runs_once`.
