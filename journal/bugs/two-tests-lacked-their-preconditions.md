# Two tests on real nodes failed now and then on a busy machine

Both were found by running the clusters' suite beside other load. In the first the product did what the manual says.

- **`lost_majority::a_follower_whose_peers_are_killed_refuses`** floods a kernel, takes its majority away, and floods it again. If much of the
  first flood was still on its way, the queue had used up its budget, and the second rightly got 429. The test now allows that one refusal,
  and then sends the flood once the kernel is back, so the count of notices is as exact as before. A new test has nothing on its way,
  and demands that the flood is admitted.
- **`recovered_history::a_recovery_needs_no_store_and_claims_no_empty_place`** needs the survivor's index to answer for an old key, with the
  peers dead and the store away. That index had a gap. The first guess was that its node had fallen behind and loaded a checkpoint, so the test
  now waits for a follower whose index is whole. It failed again, and the cause was [a bug of the product](recovery-leaves-a-gap-in-the-index.md).

A reading for races found six more, which had not been seen to fail. Each got the wait that it lacked.
