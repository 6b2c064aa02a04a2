# After a stall, calls can be slow or refused for over two seconds

Reproduction: `sim/stories::surges::work_is_as_usual_two_seconds_after_a_stall`

Found by the simulator.

## How it shows

Two kernels call each other at half of their capacity, and a majority of their nodes stands still for 4 s. In the third second after that, one call took 252 ms against the usual 67. In two other builds, over a quarter of the calls were refused or timed out in that second.

## Cause

In the one run that was traced, all that had waited in the paused nodes came as one burst, and was taken whole. One kernel then went on admitting at full speed, while its peer took 350 ms for each batch of its packets.
A leader's credits follow only its own batches. [admission.md](../admission.md#why-the-rest-is-missed) has a possible cure.

## What is tested

`work_is_as_usual_six_seconds_after_a_stall` demands the same after six seconds.
