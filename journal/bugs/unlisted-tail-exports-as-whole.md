# An export passed though the later parts of a tail were gone

**Fixed.** An independent check of the operator's tools found it.

A listing of `tails/` was cut short, or the folder was lost. The export took the highest slot that it saw for the last, exited with 0, and lacked confirmed calls.

A reader now goes on upwards until it finds the blank slot above the highest part, whatever the listing says. The file `has-tails`, outside that folder, shows that there are such slots. A listing that says `IsTruncated` and has no token is an error.
A store that only earlier builds have written lacks that file until its next upload to such a slot.

`tails::so_is_the_loss_of_all_slots_above_any_one` and `a_page_that_is_no_listing_is_not_taken_for_an_empty_folder` failed before the fix. Each read of a tail takes one more request.
