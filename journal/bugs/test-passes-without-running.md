# `crank test` passes though it has run nothing, or one seed of a thousand

**Fixed.** An independent check of the manual left both as leads.

A filter that matched no test gave the exit status 0, and now fails. `CRANK_SEED` overrode `--seeds` in silence, and now the option counts.
The tests are `the_guide_holds_in_rust`, `the_guide_holds_in_typescript` and `an_option_for_seeds_counts_before_a_variable` in `cli/tests/cluster/testing.rs`.
