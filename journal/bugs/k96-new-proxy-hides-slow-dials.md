# The check's new proxy could hide nodes that swamp a slow link

**Fixed.** Found by a review of the checks.

## How it showed

K96. Secure clusters had stuck behind a starved proxy. That proxy was replaced, and they passed.

## Cause

Nothing recorded how slow the proxy was, and no fault made it slow on purpose.

## Fix

A probe dials through the proxy every two seconds, and the verdict on a stuck cluster gives the slowest. The fault `restart_behind_slow_dials` restarts all nodes while new connections wait in one line, for 0.3 s each.

## Test

The worry was right. On `612b4e77`, five secure nodes dialled 27 times a second under that fault, and had not met after two minutes. By then 3,284 dials were in line, while no probe had taken over 0.4 s. That is a reproduction of [K54](k54-starved-nodes-do-not-meet.md).

## Cost

None.
