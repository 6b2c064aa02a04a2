# After a cut in the midst of a switch, each site advised giving up the other

**Fixed.** It was a known issue. And `crank sites lost` could give up the disks that still had the votes.

- **The cause.** Each side judged by its own copy of the map, which names the new voters' site before the votes have moved.
- **The fix.** A side that knows of the switch is told to take it back if it leads every kernel. Otherwise it is told to mend the link, in words that name no site. No site is declared lost during a switch, and `crank nodes lost` counts both groups. A joint step still needs both sites, as it must.
- **The tests.** `sites_that_are_cut_apart_in_a_switch_do_not_each_advise_giving_up_the_other`, and `a_switch_that_stands_half_way_can_be_taken_back_and_no_site_is_given_up_meanwhile`.
