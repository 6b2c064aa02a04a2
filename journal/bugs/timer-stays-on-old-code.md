# A timer that set itself again ran the old code for ever

**Fixed.** An independent check of apps found it.

## How it showed

Version 1 charged 100 at each tick. Version 2 charged 1, and narrowed who may call `tick`. Every running meter went on charging 100. So did a faulty version that had added a grant and was rolled back.

## Cause

Routes were worked out for each method, so the new one had to admit every caller of the old one, take every argument and give no other result. Old code then wrote its next timer for itself.

## Fix

A message whose route leads to replaced code is judged by itself (`apps/replaced.rs`): by its own caller, by its result only if somebody waits for it, and by its actual argument if the schemas differ.
A timer stays on old code only while no later version has its method and reads its whole argument, as the manual promises.

## Test

`replaced_code::a_timer_runs_on_the_active_version_if_that_can_take_this_timer`, which also requires the old behaviour under rules 2.

## Independent check

The first fix made the argument into a schema, with and without its nulls. That dropped nulls which were values, and could not express sets, number keys, `f32` or formatted strings.
The value is now followed through both schemas, and judged only where they differ (`literal::a_value_is_judged_only_where_the_schemas_differ`).

## Cost

It needs rules 3. A message that stays on old code pays 128 fuel for each byte of the schemas that differ.
