# Moved nodes that restarted before the operator vouched recorded no move, and both sites served

**Fixed.** An independent check of moves found it. It was a regression of the first fix of [another bug](hot-copies-bar-live-folders.md).

All nodes were moved, were shut, and were restarted before the operator vouched. The folders that they had left behind then started, and confirmed calls beside the moved cluster.

Only a folder's first start at a new address recorded a move, and that start put the old record back once it was shut.
Now nothing is taken back, and the move is recorded by [whichever start first serves](../the-store-as-witness.md#the-holder).

The test is `a_move_is_recorded_though_the_node_restarts_before_the_operator_vouches`. Without the fix, the folder that was left behind starts. Each start takes six seconds longer until the move is recorded.
