# A late notice might make a demoted member say that it serves

**No bug.** An independent check saw two windows by reading (K27), after [an earlier fix](demoted-member-says-serving.md).

A leader that was deposed does not serve until its first notice, and every notice says whether it is demoted.
A member that wakes to notices from before its demotion does not say `serving` either, since they echo a reading of its clock from before its absence.
`a_notice_from_before_its_demotion_does_not_make_a_member_say_that_it_serves` forces that case, and passes with no change to the node.
