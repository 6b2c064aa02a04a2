# A firm that had just split still collapsed at a slow home

Reproduction: `cold-start-collapse`. No answer was wrong.

## How it showed

The reproduction first runs a control: the largest firm is split by hand, and its home's kernel is held to a small share of a core. At `c45a34cd` the control carried its load.
At `02118714` it did not, in two runs of two. With 25,000 requests a second and 0.039 cores for that kernel, 119,863 trades were given up.

## Cause

A firm with many assets lent each on first use, so a fresh split sent most of its changes to the home. That also had to write and send pages of further assets, just when it was busiest.

## Fix

A split sends [one table of equal shares](../shares-in-one-table.md). The control then gave up nothing in three runs, at a p99 of 164 to 414 ms.
The cold start itself passes, with 2 and 5 slow seconds where 6 are allowed. It still gave up 344 and 3,545 of a million trades.

## Test

`bench/kernel/tests/surge.rs`, and `a_wide_actors_branches_need_no_home_for_any_asset_that_was_plentiful_when_it_split` in the kernel's tests.
