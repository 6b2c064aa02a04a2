# A read of a busy, whole actor needed every kernel

Reproduction: `read-of-busy-actor-needs-every-kernel`

Found by an independent check of limits and outages.

## How it showed

While any kernel was down, 3 to 7% of the reads of a firm with 500 trades a second got 503. None of its trades had touched that kernel.

## Cause

The home ran on while its roots were asked. If a part of a further root had come by then, the read asked all kernels.

## Fix

The home stands still from the view's first run to its second, so the first names all roots. See [the design](../reads-at-one-moment.md), which also has its cost.

## Test

The story `a_read_of_a_whole_firm_needs_only_the_roots_of_its_open_parts_and_none_with_a_least_batch`.
