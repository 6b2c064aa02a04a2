# A table shows in the value of a new TypeScript object

**Fixed.** An independent check of the fix of [scratch-state-writes-real-rows](scratch-state-writes-real-rows.md) found it, and that file has its cause and fix. The test is `a_table_is_no_part_of_its_objects_value`.
