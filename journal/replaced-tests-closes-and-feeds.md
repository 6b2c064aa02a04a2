# Tests of closes, feeds and reads that were replaced

| Test | It demanded | It demands |
|---|---|---|
| `closes::closes_under_load..`, and its twin with workflows | Restored cash within the bounds of the open trades; with workflows, three firms' cash | Every firm's every asset, exactly: the close's, and the trades that its feeds show since. Each of those must be in `in_flight` |
| `cuts::a_trade_that_waits_is_named..`, `closes::a_trade_that_stays_open..` | A workflow that has changed only fields is no open trade | It is one. The first test's harmless request now changes nothing |
| Chaos's kernels of a read | One distant contract let a whole firm's read name any kernel | It names none, or its home and only kernels at which one of its trades had been sent by then |
| `readers::a_stream_of_one_actor_ends_with_an_error_if_that_is_gone..` | A 403, since nobody could be asked | Deleted. The actor is asked in its last state, which `each_actor_that_has_had_a_name..` checks |
| The unit tests of `consents.rs` | | Deleted with it |
| `dead_kernels::a_feed_goes_on..`, and its reproduction | They were expected to fail | The 503, which is now a stated assumption |
| `feeds::a_restore_keeps_the_cursors..` | That two trades on different kernels are in the order in which they were made. It failed once, and no document promises that | The same of two trades on one kernel |
| `format_upgrade::feeds`, and the unused key in `a_cluster_that_was_killed..` | 410 for what came before the upgrade | The events, the answers and 404 |

A read of a whole actor used to name every kernel that its pass had asked. A pass asks all kernels once the roots have changed under it, and the next ones remember that, as they remember the branches of a firm that has merged.
The home now says which roots its answer rests on. The record of the one read that the old check refused is gone, so it is not proven that this was its cause.
