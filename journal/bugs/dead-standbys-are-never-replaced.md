# Dead standbys were never replaced once all had died

**Fixed.** An independent check of sites found it. Healing replaced one and stopped, and the kernel refused requests for ever.

- **The cause.** The next replacement waited for the newcomer to say `serving`, which no replica says while its kernel waits for standbys.
- **The fix.** `Survey::is_ready` takes a replica that follows such a leader, and has as much history, as ready. Standbys are [a second group](../sites.md#standbys-as-a-second-group) of the one steward.
- **The tests.** `standbys_are_rebuilt_though_all_have_died_and_their_kernels_wait` and `a_standby_whose_copy_hangs_is_begun_again_elsewhere`.
- **The cost.** A kernel's standbys are first built one after another, and the last within the ration of moves.
