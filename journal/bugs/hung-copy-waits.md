# A dead replica is not replaced if its successor's copy hangs

Reproduction: none but the test. It is what is left of [one-full-disk-stops-healing](one-full-disk-stops-healing.md).

## How it showed

In the toy cluster a node died, and a replica of its was sent to a node that answers and has room, but never finishes a copy. That kernel stayed one replica short.

## Cause

The steward cannot tell a copy that hangs from one that is long.

## Test

`a_heal_that_hangs_goes_elsewhere`, among the control plane's scenarios, is expected to fail.

## Still open

Two rules that need no news from the copy were built, and neither covers this case. Surveys would have to say how far a copy has come. `crank status` shows the kernel as moving, and
`crank nodes drain` of the hung node sends the replica elsewhere.
