# A repair that was sent again under its key paid twice after 1,000 other commands

Reproduction: `repair-key-forgotten`, with real nodes.

Found by an independent tester of the operator's tools.

## How it showed

`crank incidents call --key t1` refunded a client. After 1,000 dead letters were discarded, the same command refunded her again.

## Cause

The key was remembered only in the logbook.

## Fix

Each repair keeps a hash of its key and remedy, for as long as its incident lists it. A closed incident takes no repair.

## Test

`remedies::a_repairs_key_outlasts_its_entry_in_the_logbook`.
Each of these tests was seen to fail without the fix.

## Cost

A stored repair has 32 more bytes.

## Independent check

An independent tester ran the reproduction again with real nodes, and it no longer showed. The repairs held through 130 failed retries, restarts and a replay, but for [an early retry](early-retry-pays-twice.md).
