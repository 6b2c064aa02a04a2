# A text key ran again after the key window (K113)

**Fixed.** An independent check of the clients showed it. A look-up still found the first call.

- **The cause.** Only the kernel's own keys were consulted.
- **The fix.** Once a kernel is half a window old, a node asks it and then its index before it passes on a key that has no age. A forgotten key gets `key_expired`. A first version let the call pass while every index had a gap. Now it gets 503 until one can tell.
- **What was left** for lost batches is [fixed too](text-key-runs-again-after-a-gap.md).
- **The test.** `a_text_key_is_refused_once_its_kernel_has_forgotten_it` and `an_index_with_a_gap_lets_no_key_run_again_and_says_when_the_gap_is_for_good`.
- **The cost.** Each such call takes a read and a scan of a 256th of its kernel's index pointers, which was not measured. After a restore, or the loss of all of a kernel's indexes, such calls are refused until one is rebuilt. UUIDv7 keys, which the clients make, are not held up.
