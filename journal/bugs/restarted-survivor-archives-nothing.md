# A node that had restarted during the store's outage archived nothing once it had lost its leader

**Fixed.** An independent check of [the holder](../the-store-as-witness.md#the-holder) found it. It was a regression of that change.

A follower restarted and served while the store was down. The other two nodes were lost, and the store returned. The survivor never sent its history, so a restore from the store lacked confirmed calls.

A process became the holder only if it had a leader at that very look. It now counts as serving from its first leader on. It must still ask in vain.

The test is `a_process_that_has_served_becomes_the_holder_though_it_has_no_leader_now`.
The cost is that a copy which has served, however briefly, becomes the holder while its original is down, even if it is shut by then.
A survivor that has heard no leader since its start [still archives nothing](leaderless-survivor-archives-nothing.md).
