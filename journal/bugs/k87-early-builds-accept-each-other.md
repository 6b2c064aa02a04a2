# Early builds of format 6 with other peer messages accept each other

**No bug.** This is K87, which a review found by reading.

Those builds are commits between two releases, `c45a34cd` and `96095e44`, and no later change can alter what they accept. The only release of format 6 is `96095e44`. To raise `PROTOCOL` now would end the rolling upgrade from it.

A recording of the messages fails any change that keeps the number, and `a_cluster_that_was_killed_under_load_changes_its_build_and_rules_under_load` runs both programs in one cluster.
