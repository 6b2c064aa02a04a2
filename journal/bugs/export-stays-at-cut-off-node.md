# An export failed beside a healthy majority, since its first address was cut off

**Fixed.** An independent check of the operator's tools found it.

[Commands left an address](commands-stay-at-cut-off-node.md) only on an error. But a node that is cut off answers `/v1/cluster` with 200, and calls its peers down.
So `history export` failed, `divergence` denied a halt, and `vouch` offered to recover a healthy kernel.

If the first node sees no more than half of the nodes, these commands now ask every address, and stay with the one that sees the most. `crank status` still shows what its first node sees.

`commands_pass_over_a_node_that_is_cut_off_from_its_peers` failed before the fix. While most nodes are down, such a look may take five seconds longer.
