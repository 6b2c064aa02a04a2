# A gap that opened while nodes ran got no checkpoint after it

**Fixed.** An independent check of the shared store found it. It showed with `--landmark-every 0`, and not with the default.

- **How it showed.** The store lost a segment that the nodes had pruned. `crank recover --from STORE` failed until the nodes were restarted, though the scrub had found the damage. The same held if the checkpoint after a gap was lost.
- **The cause.** Only a gap at the uploader's frontier started `carry_fresh_start`, and that trusted what it had once sent.
- **The fix.** The uploader hears what the scrub finds. The leader sends its checkpoint if the last one that it sent is gone, damaged, or before the damage.
- **The test.** `a_restore_can_begin_after_whatever_the_scrub_has_found`.
- **The cost.** One checkpoint for each new damage, and for each leader that finds old damage. The store still lacks it until the scrub comes to that file.
