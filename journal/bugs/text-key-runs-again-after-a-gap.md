# A text key ran again after a gap in the history (L16)

**Fixed.** An independent check of suspicions from reading found it. With a kernel's indexes and one segment of its history lost, a payment that was repeated after the key window was made twice.

- **The cause.** Only the index knew expired keys. Where it lacked batches for good, a key counted as unused. [The earlier proof](k113-late-repeat-runs-again.md) that nothing could tell overlooked the kernel's own state.
- **The fix.** A run of keys that has one without a date leaves its own index behind when it expires: six bytes a key, in a file of the checkpoint. A node asks the kernel about those only if no index can tell.
  If keys had expired before format 8 and the history is lost too, nothing can tell, and a text key is refused with that cause.
- **Other ways.** To refuse all text keys after a gap would stop clients that did nothing wrong. A filter in memory grows without bound.
- **What is left.** A key of format 5 that had expired before format 8 still [runs again](k76-earlier-key-has-no-look-up.md), so `a_text_key_that_format_5_has_forgotten_never_runs_again` is expected to fail. An upgraded kernel [can refuse too much](one-gap-refuses-all-text-keys-after-an-upgrade.md).
- **The tests.** `a_key_without_a_date_leaves_a_trace_for_good_and_a_dated_one_leaves_none`, and the repeat in `an_index_with_a_gap_lets_no_key_run_again_and_says_when_the_gap_is_for_good`.
- **The cost.** That disk, and none for UUIDv7 keys. After a gap, each new text key takes a read for every such run before the gap, and with n keys there, about n in 4,000,000,000 are refused wrongly.
