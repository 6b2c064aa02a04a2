# Tests that were replaced with format 8

| Test | Why | Second reading |
|---|---|---|
| `format_upgrade::transfers::one_that_waits_for_a_paused_party_ends_after_the_upgrade`, and `unfinished::a_message_that_waits_for_a_branch_arrives_after_the_upgrade` | Such work no longer stands in an upgrade's way | They no longer showed that the work was open at the upgrade. Both now wait for it on each side |
| `format_upgrade::older` and `successors` | One more upgrade | As strict |
| `archive::an_empty_mount_point_..` and `doubles::a_clone_that_reaches_the_store_first_..` | A cluster that starts with no store in reach now waits for it | None yet |
| Two unit tests of `crank status` became one | The server words stuck streams and overloads now | **Weaker.** Nothing tests those words |
