# A slow reader's events ended early, and looked complete

Reproduction: `events-end-early`

Found by the review of `72f2b53`.

## How it showed

A reader got 130 of 1,500 events and no error, in all three clients.

## Cause

A node waited ten seconds for room to say why a stream must end, and then just ended the body. The clients took the end of a body for the end of the events.

## Fix

The last frame is now part of the body, and waits for as long as the reader takes. A stream that is complete ends with the comment `: end`, and
each client takes any other end for a broken connection, and resumes at its cursor. That also covers a proxy that cuts a stream short.

`crank events` missed events in silence in two more ways. It took every failure to write, such as a full disk, for a reader that had gone, and exited
with 0. And for one actor it listened only to that actor's kernel, though a split actor emits on all of them.

## Test

"events end only when the node says that they are complete" in each client, the check of the last frame in `cluster/events.rs`, and
`a_branchs_events_are_its_actors` for the command. They were seen to fail without the fix. No test waits out the ten seconds, which are gone: only the reproduction does.

## Cost

The stream has a new last frame, which other readers skip as a comment. These clients need it, so with `follow=false` they do not work with an older node.
For an actor of a type that splits, `crank events --after CURSOR` now needs `--kernel`.

## Independent check

The node's ways to end a stream, the three clients and `crank events` were read. A node says `: end` only when it has sent all, or when its reader has gone. Nothing was found.
