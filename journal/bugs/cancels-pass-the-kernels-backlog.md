# Cancels pass a kernel's quota of waiting requests

**Open.** The final check found it: `cargo xtask sim --transfers --seed 1799625218000154` at `7fcdfa84` left 33 requests waiting, of 29 that may.

- **Cause.** `queue_cancel` asks whether the cancels' vat is full, and not whether the kernel is.
- **Its reach.** All cancels of a kernel wait in one vat, so the excess is at most that vat's quota. No answer is wrong.
- **Why it stays.** To refuse them is one line, but a full kernel would then take no cancel, which is when they help most. They need a share of their own.
- **Test.** `cancels::cancels_keep_to_the_kernels_backlog` is expected to fail.
