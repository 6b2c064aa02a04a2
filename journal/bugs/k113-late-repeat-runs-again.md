# A text key ran again after the key window (K113)

**Fixed in part.** It was shown by an independent check of the clients. A look-up still found the first call.

- **The cause.** Only the kernel's own keys were consulted.
- **The fix.** Once a kernel is half a window old, a node asks it and then its index before it passes on a key that has no age. A forgotten key gets `key_expired`. The key still runs again if every index that answers has a gap, or it is from format 5, since refusing would stop all new text keys for hours or for good.
- **The test.** `a_text_key_is_refused_once_its_kernel_has_forgotten_it`.
- **The cost.** Each such call takes a read and a scan of a 256th of its kernel's index pointers, which grows with the history. That was not measured.
