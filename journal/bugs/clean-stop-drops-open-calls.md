# A node that gets SIGTERM hangs up, with no answer, on every call that needs more than about a second longer

**Fixed.** Found by an independent check of the core.

## How it showed

A node that got SIGTERM hung up on ten saved calls of ten, and all took effect.

## Cause

The server waited a second for its clients. Nothing told the door to end what was still open.

## Fix

After a second and a half, the door ends every operation as at its deadline: with 202 if it is known to be saved, and otherwise as `unknown` or `refused`.

## Test

`a_call_that_outlasts_a_clean_stop_is_sent_to_another_node_and_runs_once`, since [the 202 came too early](early-202-at-a-clean-stop.md).

## Cost

A stop waits up to three seconds for a client that takes no answer.
