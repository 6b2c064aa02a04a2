# A reopening that waited for the store told the operator to vouch for a sound kernel

**Fixed.** An independent check of the census noted it.

While a peer could not read its history from the shared store, `crank vouch` said to bring that kernel back or to vouch for it too, and `crank status` named only other kernels.
Neither told a peer that has not answered from one that has, and is reading its history. Both now do, and name the store.

`a_peer_that_has_answered_and_reads_its_history_is_not_to_be_vouched_for` tests the words. It costs nothing.
