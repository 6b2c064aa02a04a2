# A node that joined after a vouch for the control kernel made its peers crash

Reproduction: `vouch-reuses-node-number`. The second fix to [that bug](vouch-reuses-node-number.md) brought this one, and an independent check found it. It was never released.

## How it showed

The newcomer was given a number of 13 digits. A node that tried to speak to it panicked with `the map and the handshake give no such number`.
The script still said that its bug was gone, since it asks only whether two machines run as one node.

## Cause

The table of links to peers had room for numbers below 262,144. The control plane's scenarios, which tested the new numbers, do not use that table.

## Fix

The table is a tree with a level for each digit of a number, in base 64, so it holds any number. It still takes no lock. A greeting from a number above 2^53 is refused.

## Test

`members::a_node_with_a_long_number_serves`, on real processes, which was seen to fail with that panic. Its twin does the same in a secure cluster. In each, the newcomer
takes over replicas of both kernels. The script now ends with all five nodes up.

## Cost

No format has changed. A link to such a node is found in seven steps, and takes a few kilobytes.

## Independent check

The code was searched for other places that narrow a node's number or index a table by it, and none was found. Both tests were run again, and pass.
