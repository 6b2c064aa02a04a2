# Repeats and look-ups of old keys could hold up a kernel (K46)

**Fixed.** An independent check of the documents listed it. With a warm disk, 4,000 open polls of large results kept others waiting for 1.1 s. A cold disk was not tried.

- **The cause.** The kernel's thread waits for two reads for each old key. A batch had no bound on their number, and look-ups were answered at once, with no turn.
- **The fix.** Under rules 3, a batch reads 128 old or conflicting keys for one principal. Its further calls in that batch get 429 unread, unless their key is a recent UUIDv7. Look-ups take turns as views do, and a turn has about 128 outcomes or 8 MB.
- **The test.** `kernel/old_repeats`.
- **The cost.** A client that repeats many old calls at once must retry some.
