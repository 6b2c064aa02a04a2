# The console said that a call had had no effect, and a second click ran it again

**Fixed.** An independent check of the clients found it.

- **The cause.** A browser sends a POST again by itself if a kept connection closes. The console trusted the second copy's 503, and dropped the key.
- **The fix.** It doubts the same refusals as [a client behind a proxy](proxy-retry-at-waiting-node.md) does, and keeps the key.
- **The test.** The test of a call's key in `console/tests/pages.test.js`.
- **The cost.** A true 429 or 503 is shown as unknown.
