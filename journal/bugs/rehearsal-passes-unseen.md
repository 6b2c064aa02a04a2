# A rehearsal passed unseen if its exchange held an earlier upgrade

**Fixed.** An independent check of backups and upgrades found it.

## How it showed

`crank upgrade cluster --check`, with the exchange of an earlier upgrade, said at once that nothing stood in the way.

## Cause

`is_result_of` took the earlier conversion for this job's result, though a rehearsal has none.

## Fix

A rehearsal refuses an exchange that holds a conversion.

## Test

`format_upgrade::separate_machines_keep_their_tokens_and_pruned_history_and_do_without_a_lost_disk`. It was not run without the fix, but the reproduction was.

## Cost

None.
