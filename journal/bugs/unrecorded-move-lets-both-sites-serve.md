# A move that succeeded at its second attempt was not recorded, and both sites served

**Fixed.** An independent check of [the store as a witness](../the-store-as-witness.md) found it. It was a regression of [another fix](stale-copies-bar-live-folders.md).

The new machines first booted with stale copies and stayed shut, but wrote their address into `nodes/N`. The true move to that address then recorded nothing, so the folders that it left behind started and confirmed calls.

A move is now recorded by [whichever start first serves](../the-store-as-witness.md#the-holder) at the new address, and no earlier start changes who holds the node. That includes nodes that move while the store is down, and restart before it is back.
A copy from before the node's last start that served is refused.

The same check suspected that a 404 with no body could erase a recorded move. Each write of the record now replaces only the very file that was read.

The tests are `a_move_is_recorded_by_whichever_start_first_serves` and `a_false_404_erases_no_move`. To recover from outdated copies at new addresses, an operator must delete `nodes/N`, as the refusal says.
