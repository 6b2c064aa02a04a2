# The list called a site safe to lose while the link between the others was cut

**Fixed.** An independent check of sites found it. Stopping that site then stopped the cluster.

- **The cause.** The list asked only who hears the present leader. Followers do not speak to each other, so nobody knew of the cut.
- **The fix.** Nodes that share a kernel try their links (`cluster/links.rs`). `Remainder::lack` asks for a voter that reaches a majority of those that are left.
- **The tests.** `a_site_is_needed_while_the_link_between_the_others_is_cut`, and `the_leaders_site_is_needed_while_the_link_between_the_others_is_cut` on real nodes. The simulator's fault `drill` stops each site that the list calls safe.
- **The cost.** With sites, one small question a second to each such node. A cut shows within two seconds.
