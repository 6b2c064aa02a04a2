# After two vouches, one payment was listed twice, and its repairs paid twice

Reproduction: none with real nodes. The test below shows it. An independent check of [uncommitted-message-dropped](uncommitted-message-dropped.md) found it.

## How it showed

A payment of 100 had never left, since its batch was not committed. After the vouch it became a dead letter, as it should. Then the payee's kernel lost batches too, and the same payment was listed again, with the
words `what it did there is gone`. An operator who mended both as the documents say paid 200.

## Cause

The reopened kernel kept the message among those that the peer has acknowledged, though the peer had had another under that number. A later loss of the peer lists all of those.

## Fix

From the first frame that is known to differ, they count as listed already (`kernel/src/streams/stream/losses.rs`). Earlier ones, which the peer has forgotten and may have had, are still listed again. For those, only the peer's history can say.

## Test

`kernel/lost_traces::a_message_that_never_left_is_not_listed_again_when_its_peer_loses_batches`. It was seen to fail without the fix.

## Cost

None. No format or message has changed.

## Independent check

The code was read for a fork in the middle of a parcel, for the two losses in either order, and for a third that takes the first reopening away. In each the message is listed once. Nothing new was run for this.

A message that the peer has forgotten must be listed again. The operator may have found it in the peer's history and rightly discarded the first incident, and the peer's loss then takes its effects away.
