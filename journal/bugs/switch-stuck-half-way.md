# A switch could neither end nor be taken back once a standby had died

**Fixed.** An independent check of sites found it. Some kernels voted in each site, and the cluster needed both.

- **The cause.** The joint step waited for every learner, and a switch was refused while any kernel moved.
- **The fix.** In a switch the joint step waits only for most of the new voters. While any kernel is switching, a switch the other way needs only a leader and most replicas there (`switch.rs`).
- **The tests.** The story `a_switch_ends_though_a_standby_dies_at_any_moment_of_it`, `a_switch_that_stands_half_way_can_be_taken_back_and_no_site_is_given_up_meanwhile`, and the fault `switch`.
