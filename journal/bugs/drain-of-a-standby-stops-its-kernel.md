# The drain of a standby stopped its kernel while another was down

**Fixed.** An independent check of sites found it. Calls were refused until a new standby had copied the state.

- **The cause.** The standbys' own planner dropped the old one first.
- **The fix.** Standbys are [a second group](../sites.md#standbys-as-a-second-group), so the old one stays until the new one is ready, and the newcomer does not raise the number that the bound waits for.
- **The tests.** `a_drain_keeps_a_sound_standby_while_another_is_down`, `an_operator_moves_a_standby_within_its_site`, and the story `a_standby_that_is_still_catching_up_is_not_waited_for`.
