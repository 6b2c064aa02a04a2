# A slow chaos run could repeat a call whose key had expired

Reproduction: none but the test. It was found by reading.

## How it showed

It has not. A desk of `chaos` repeats any of its last 1,000 answered calls, under a text key, and the judge demands the first answer. Two runs on a very busy machine confirmed only 55 and 80
trades a minute for each desk. A kernel keeps a key for 22.5 minutes, so a run of 30 minutes that is a little slower would have a call run twice, as it then may, and blame the cluster.

## Cause

The calls were remembered by count alone, on the assumption that 1,000 take about a minute.

## Fix

A desk repeats only calls whose answer it noted in the last 15 minutes. That is the whole window that is promised. No judge was changed, and a run with no older calls draws as it did.

## Test

`desk::tests::a_call_is_repeated_for_the_whole_window_of_its_key_and_no_longer`. It failed with the limit taken out.

## Cost

None. An independent check read the change, and found it [as strict](../replaced-tests.md).
