# With many large versions that had to be kept, each deploy stopped a kernel for seconds

Reproduction: `kept-versions-slow-deploys`. It was left by [long-manifest-stops-kernel](long-manifest-stops-kernel.md).

Who found it is not recorded.

## How it showed

With eight versions of a megabyte each, of which none could stand in for another, a deploy took 10 s.

## Cause

Each step of a deploy compared every kept version with every other again, and nothing bounded how many were kept.

## Fix

A module remembers which of its methods each later one can run, so a deploy compares only the new module. The old versions that no later one can stand in for may have 8 MiB of manifests, and each counts as 64 KiB at least.
Beyond that a new module is refused, unless it can stand in for one of them, which is then dropped.

## Test

`manifests::versions_that_must_all_be_kept_are_bounded_and_one_that_replaces_them_is_taken`. That results are remembered changes only the time, and has no test. The reproduction now ends at the refusal of its thirteenth version.

## Cost

Such a deploy is refused, which is a change of results. A restart still compares every pair once.

## Independent check

By reading only: each remembered answer depends on two modules' bytes alone, and costs no fuel, so a replica that has restored from a checkpoint finds the same routes.
