# After an upgrade, a step that writes a row back unchanged has its undo sent

**Fixed.** An independent check of undo found it.

A `failed` request gave a wallet 100. The upgrade had added an optional field, so the row that was written back had one more member than the stored one, which was null.

**Fix.** Under rules 3 that is no change, if the row's schema names the member and cannot tell its null from its absence.

**Test.** `a_field_that_is_added_unset_is_no_change_but_a_new_key_is`.
