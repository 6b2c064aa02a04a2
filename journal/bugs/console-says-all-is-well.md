# The console said that all was well when it was not

**Found by** an independent check of the console.

**How it showed.** It missed dead standbys, a lost site, a promotion and a seal, took partial lists for empty ones, and described the wrong remedies for a withheld call.

**Cause.** It worked out its own verdicts.

**Fix.** `server/src/http/health.rs` gives each kernel's condition, each site's verdict and a list of concerns, which the console and the commands show. The console adds only what takes two surveys, or the kernels' incidents. The server also says when a list of tasks is narrowed, and when an incident is about a withheld call.

**Test.** `console/tests/verdicts.test.js`, `withheld.test.js`, `tokens.test.js` and `faults.test.js`.
