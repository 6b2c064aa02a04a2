# Tests that changed when identity stopped being inferred

See [the design](identity.md). Those since `f55db3ac` have had [a second reading](second-reading-of-the-tests.md).

| Test | It demanded | It demands |
|---|---|---|
| `backups::trying_a_backup_*`, `a_copy_that_advertises_*` | Copies are refused while their nodes run | `moves::copies_are_refused_*`: also while they are down |
| `backups::a_folder_that_a_move_has_left_behind_*`, `doubles::folders_that_a_whole_cluster_has_left_behind_*` | That folder is refused after a move by starting elsewhere | `moves::every_node_moves_in_turn_*` and `a_lone_node_stops_*`: the same after `crank nodes move`, with no store |
| `backups::a_copy_of_a_node_that_answers_nobody_*` | Was expected to fail | Passes |
| `members::a_disk_that_was_replaced_is_turned_away_*` | Exit 2, as another disk has its place | Exit 2, as it is at another address |
| `members::nodes_come_back_at_each_other_s_addresses`, `operations::a_cluster_finds_itself_again_*` | A stopped cluster starts at any addresses | `moves::a_folder_that_a_local_cluster_has_readdressed_*`: only `crank dev` can do that |
| `doubles::a_copy_*_does_not_archive` | A copy that serves writes nothing to the store | **Weaker by design.** A copy elsewhere does not start. A clone with its address may write, but replaces nothing and stops nobody |
| `restores::a_restore_from_its_store_stops_the_old_cluster_*`, `fences::*` | A restore stops the old cluster through its store | **Weaker by design.** No restore stops a cluster through its store |
| `demotions::two_of_three_go_on_*` | Was expected to fail, with no operator | The kernel goes on, with every confirmed call, once the disk is given up |
| `builds::backups_from_before_an_upgrade_do_not_outvote_*`, `halts::whoever_leads_an_old_disk_*` | No released hash changes, and the group serves after `--give-up-results-of` | **Weaker.** No released hash changes. The group need not serve |
| `alerts.test.yml`, the archive that stands still | By batches and `stored` | By `crank_archive_lag_seconds` |

Deleted with their mechanisms: `residences.rs`, the tests of the roll call, of moves that were given up, of a whole cluster's move, of a replaced disk that waits for a peer's call, of the store's notes of forced recoveries, and of giving up a build's results.

## Checks that were made strict again

| Test | It demanded | It demands |
|---|---|---|
| `demotions::a_kernel_goes_on_by_itself_*` | A leader, and was expected to fail | The nodes are told that the removed disk is given up, as the server now does. Then the move ends, with the confirmed call and a clean audit |
| The simulator's judge of commits | A majority of the voters | The same. If one of two voters was given up, the demoted member may be the second disk |
| `builds::backups_from_before_an_upgrade_*`, `halts::whoever_leads_*` | No released hash changes | Also that all serve with every released batch, or else that a replica names the recovery. On real nodes, `builds::old_disks_that_have_run_both_builds_*` then recovers, and serves with the released hash |
| `members::of_two_copies_of_one_disk_*` | Deleted | `moves::of_two_copies_of_one_disk_*`: the original stops when it wakes after a move |
| `audit` | More than one delivery a trade | Also 4.8 for the workflow, as at first |
| `leave_a_disk_out` | The node that was named as dead stops | Until then it answers no read and no call with 200 |
| The simulator's refusals | Any open trade may explain one | No two refusals may explain each other, directly or in a ring. It still does not look at the holds themselves |
| The oracle's refusals | Any step of an overlapping program may explain one | The same rule for refused steps |
| `restores`, `fences` of old | Deleted | `successors`: a restore is refused beside a live cluster, and stops one that comes back |
| `tails::another_history_replaces_nothing_*` | The store gives the first history | The same, once the second is moved away. Until then it gives neither |
