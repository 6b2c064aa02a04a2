# Two vats waited for each other in a healed cluster

**Open, and seen once.** The simulator found it with `--programs --seed 25` at `898e36f1`.

From second 25 on, admitted calls to two cells on two kernels never ended, and new ones were refused for load, for 200 s. It looks like a circle of messages and calls.
That kernel still [guessed circles](messages-wait-for-each-others-lanes.md). The seed passes with the exact search, but its timings changed too, so that proves nothing. No test forces it.
