# Two replicas with damaged files of keys were never tried

**Fixed.** Found by a review of the checks.

## How it showed

K107. A test had been made to spare those files.

## Cause

A load does not read them, so that test did not fit.

## Fix

They have a test of their own. The product needed no change: the scrub finds both, and each replica mends the other.

## Test

`two_replicas_with_damaged_files_of_keys_mend_each_other`.

## Cost

None.
