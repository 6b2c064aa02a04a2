# A firm that was split by hand can still collapse at a slow home

It is open, and has no test yet. No answer is wrong.

## How it shows

The reproduction of the cold start's collapse first runs a control: the largest firm is split by hand, and its home's kernel is held to a small share of a core. At `c45a34cd` the control carried its load.
At `02118714` it does not, in two runs of two. With 25,000 requests a second and 0.039 cores for that kernel, 17,000 settled in each of the first four seconds, then almost none for six, and 119,863 trades were given up.
The script scales its load to the build's saturation, so the two builds were not given the same.

## Cause

Not profiled. The suspect is that a firm with many assets [now lends each on first use](../the-kernels-escrow.md), so a fresh split still sends much of its work to the home. Up to 4,088 messages waited there.
`small-moving` and `small-cold-stall` on [the rig](../rig.md) may share the cause.
