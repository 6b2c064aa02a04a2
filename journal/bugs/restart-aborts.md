# A node that was starting itself again could abort instead

Reproduction: the test below. It showed once while [replaced-disk-hides-a-loss](replaced-disk-hides-a-loss.md) was being reproduced.

Found by an independent check of [two-machines-one-node](two-machines-one-node.md).

## How it showed

A disk that had been put back learned of its successor, and replaced its process. At that moment another thread panicked with
"the compiler's threads cannot start".

## Cause

Linux refuses new threads to a process that is in the middle of `exec`, and any panic aborts a node. So the two raced.

## Fix

Once a node has decided to start again, a panic stops only its own thread.

## Test

`crash::a_panic_does_not_end_a_process_that_is_about_to_start_again`, which was seen to fail without the new hook. It does not force the race itself.

## Cost

None.

## Independent check

Read, and not run. The hook is set before the only `exec`, and covers every thread. If the program's file has been replaced meanwhile, the `exec` fails and the node exits with an error, for its supervisor to start it.
