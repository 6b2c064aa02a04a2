# A method with no mark that forwarded to a workflow drew its random values twice

Found by an independent check of [the fix for forwards](../forwards-with-no-mark.md).

## How it showed

A router that chose fairly between a workflow and a transaction gave 27 to 73. If its second run forwarded to a transaction that refused, its change stayed.

## Cause

The run as a workflow's first step had the batch's time and seed, and not the first run's.

## Fix

It is told the same time and draws the same values, on the same state, so it makes the same choice. That time is first checked like that of a transaction that ends. A recovery is given both values.

## Test

`kernel/forwards::it_goes_on_to_a_workflow_with_the_random_values_that_have_led_there`

## Cost

None.
