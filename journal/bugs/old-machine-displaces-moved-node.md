# A folder that a move had left behind displaced the running node

**Fixed.** Found by an independent check of the core.

## How it showed

After three nodes had moved, their old machines booted. The live nodes exited, and in two runs of eight, 40 of 50 confirmed calls were gone.

## Cause

A start looked for its original only if its own map listed another address, and a folder that is left behind never has such a map. The later start then won.

## Fix

Every start asks the members first, and is saved only once it has passed. A member calls the node's address itself, and names the latest start that it knows of.
The folder is refused if the node runs, or has since run from another folder at another address. A move also raises the disk's number by one, so a folder that was left behind
is outranked even if it starts while nobody answers.

This covers K7 in part: a copy from before the node's latest start is refused at another address, even while the node is down. A copy of the latest start, or one that no member answers,
still counts as a move, since a real move looks the same. A flag that consents to a move would end that, but would break the documented procedure.
K11 is unchanged: replaced disks that hear only each other have nobody to bar them.

## Test

`a_folder_that_a_move_has_left_behind_is_refused_even_while_the_node_is_down`. `of_two_copies_of_one_disk_the_one_that_ran_first_stops` demanded that an outdated copy wins, and now copies the latest start.

## Cost

- A start takes one more round trip, and up to 3 s if no member answers and some hang.
- A move cannot be taken back by booting the old folder. Copy the folder back, or empty it. The same holds for an original whose copy has counted as a move.
- A folder that was too full to save its last start looks outdated, and must start once at its old address before it moves.
- The handshake has one more greeting and two more answers. An older build hangs up on the greeting, which counts as no answer.
