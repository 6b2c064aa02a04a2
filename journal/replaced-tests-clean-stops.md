# A replaced test of clean stops

`a_call_that_outlasts_a_clean_stop_is_answered_as_saved` demanded a 202 for a call that was still running when its node stopped. That is the very answer that promise D1 forbids, so the test held the system to [a bug](bugs/early-202-at-a-clean-stop.md).

`a_call_that_outlasts_a_clean_stop_is_sent_to_another_node_and_runs_once` has the same fault and the same call, now with a key. It demands 504 `unknown` with the advice to retry, then a 202 for the same key from another node, and that the call has run once. A hang-up fails both tests.

The scripted bucket of `a_transfer_may_take_longer_than_the_timeout` took a second write of a file that had to be new, which is now refused as a careless store. It now answers 412 there. Its sizes, delays and demands are the same.

No second reader has checked either change yet.
