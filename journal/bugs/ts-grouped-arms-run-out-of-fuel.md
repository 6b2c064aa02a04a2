# Many arms that read a large field run out of fuel

**Fixed.** An independent check of apps that follow the earlier manual found it. The fix for [K3](k3-join-loses-update.md) caused it.

An isolated TypeScript method got 422 if more than about 140 arms of nested `Promise.all`s each read a record of 200 members.

**Cause.** To see changes in place, `arms.ts` listed the field's members twice for each arm.

**Fix.** It lists them twice for each crank. The comparison now also sees a member that was removed.

**Tests.** `many_arms_that_read_a_large_field_have_the_fuel` and `an_arm_that_assigns_a_field_conflicts_with_a_change_inside_it`, in `lost_updates`. Both failed before the fix.

**Cost.** Among arms that take a field's object in one crank, nothing says which has changed it. So that change is a conflict only for arms that were already waiting.
