# A repeated 202 named another batch after a restart (K84)

**Fixed.** An independent check of the clients found it.

- **The cause.** A leader has only recent hashes in memory, and otherwise answered with the batch of the repeat.
- **The fix.** The door takes the first batch's hash from the index (`first_receipt.rs`). A 202 always names the batch that saved the call. If no index answers within 1.5 s, it has no hash, as a poll's has none.
- **The test.** `a_running_call_keeps_its_receipt_through_a_restart` and `an_index_with_a_gap_lets_no_key_run_again_and_says_when_the_gap_is_for_good`.
- **The cost.** One look-up for each repeat of an old running call.
