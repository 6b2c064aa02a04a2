# One unreadable file made a node exit at every start

Reproduction: `bad-sector-crash-loop`

Found by the review of `72f2b53`.

## How it showed

An old segment gave a read error. The scrub met it and the node exited, after every start, although both peers had that file.

## Cause

Every failure of the store but a full disk stopped the node, reads included.

## Fix

A node's own store gives a fixed content, which passes no check, for a file that fails with `EIO` or `EBADMSG`. That file is then mended like one that has rotted. Other errors, such as a lack of file
descriptors, say nothing about the file and still stop the node, as does any failed write.

A read error may pass, so such a file is not deleted where a rotten one would be. A segment that the shared store has moves to `given-up/`, and evidence stays where it is.

## Test

`a_segment_on_a_bad_sector_is_fetched_again_while_the_node_runs` and `a_stored_segment_that_cannot_be_read_is_set_aside_and_not_deleted`. With the fix taken out, both failed. The reproduction no longer shows the bug.

## Cost

None.

## The log

A read error in the log stopped the node at every start too. The log is now read four times over three seconds, and is then taken for damaged: it moves to `log.damaged`, and the replicas are
rebuilt from their peers. A node with a lone replica still refuses to start, and changes nothing. A failed sync is not taken for damage.
`a_log_with_a_file_that_cannot_be_read_is_set_aside_unless_it_is_the_only_copy` failed without that. The cost is that an error which outlasts those seconds, and then passes, rebuilds the node's replicas for nothing.

## Limits

A failed write still stops the node. A folder that cannot be listed [no longer does](unlistable-folder-stops-node.md).

## Independent check

The archive's reads of its own store were gone through for an error that passes. One lost data: [unread-segment-erased](unread-segment-erased.md). The rest was only read. A piece is tried again by the scrub.
A landmark is deleted like a rotten one, and replays must then begin earlier. A manifest that cannot be read at a start is not tried again, so the replica loads from a peer or replays its history.
Both have since been fixed, as that file tells.

A second check failed one read after the log had been judged, and that destroyed a lone log: see [read-error-cuts-log](read-error-cuts-log.md).
