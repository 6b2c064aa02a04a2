# An app's failure could pass for the kernel's notice

**Fixed.** It covers K28, which a review found.

## How it showed

The retry of a stalled task whose failure began with `this goes on` said that it owed no call.

## Cause

The incident was known by its words alone.

## Fix

It must also have the kind `Stalled`, which no handler's own failure has.

## Test

`kernel/lost_repeats::an_apps_failure_does_not_pass_for_the_kernels_by_its_words`.

## Cost

None.
