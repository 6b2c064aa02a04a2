# A transaction's own message passed an earlier one

Found by the simulator, with `--programs --with majority-wipe`, whose search for a serial order ended at such a message. A story of two requests then showed it with no fault but a pause.

## How it showed

A method sent to an actor on its own kernel, called that actor, and then called another kernel. Meanwhile another transaction of the same sender committed a message to that actor, which had to wait. The first one's message took effect before it.

## Cause

A root without locks looks at the lane in every run. This one found the earlier message, and ran again with locks. But a run with locks looked at the lane only past the end of its tape, as if the lane had been locked all along.

## Fix

A root looks at the lane in every run. Any other part has held its locks from its first.

## Tests

`kernel/send_order::it_passes_no_message_that_was_committed_while_its_root_held_no_locks`, and the oracle's story `message-while-root-had-no-locks`.

## Cost

None.
