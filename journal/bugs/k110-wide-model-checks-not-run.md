# The wide model checks had not been run for a long time

**Fixed in part.** Found by a review of the checks.

## How it showed

K110. CI leaves out twelve wide checks of rejoining, and the escrow's `larger`. Their figures were old, and `NeedlessWait` judges less than it once did.

## Cause

They take hours of CPU time in a build for tests.

## Fix

The escrow's [figures](../escrow-model.md#sizes) were taken anew for the sizes that CI runs. Four wide checks of rejoining were run on `612b4e77`, and passed:

| Check | States |
|---|---|
| `wide_absence` | 1,944,925 |
| `wide_blackout_and_restart` | 2,919,317, as before |
| `wide_new_group` | 319,727, as before |
| `wide_one_good_disk_of_three` | 756,761, as before |

**The others were not finished.** `larger` was stopped within its first size, after 56 minutes of CPU time on a busy machine. Give them an idle one, and a release build:

    cargo test --release --workspace --lib -- --ignored --nocapture model::checks::wide_ model::larger

`NeedlessWait` is unchanged. It concerns only how long a change waits, and still catches its two planted mistakes.

## Test

Those named above.

## Cost

None.
