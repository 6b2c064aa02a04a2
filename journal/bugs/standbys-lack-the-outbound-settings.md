# After a switch, calls outside failed because the standbys' nodes did not allow them

**Fixed.** An independent check of the reports found it. Nothing showed before the switch, and each request after it spent its key.

- **The cause.** Only a leader uses its flags, and no node learnt of another's.
- **The fix.** A node's status names its allowed servers, its secrets' names, and whether it has a store. While a node that could come to lead lacks one of the leader's, the list says so and a switch is refused. The values of secrets are not compared, since they never leave a node.
- **The tests.** `the_leaders_site_is_needed_while_another_lacks_their_settings`, and `the_voters_site_is_needed_while_the_standbys_lack_a_setting_and_their_metrics_name_its_loss` on real nodes.
