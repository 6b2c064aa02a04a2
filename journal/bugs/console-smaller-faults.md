# The console's smaller faults

**Fixed.** An independent check of the console found them.

| What showed | The test, in `console/tests` |
|---|---|
| A firm's part of a trade was headed "the kernel", with no link to the firm | `every step of a trade across three kernels is shown` |
| A running call's page never showed its end | `the page of a running call shows its end` |
| Back lost the page of a list, and the search misread `Key` and two spaces | The tests of lists and of the search box |
| Sign-in refused "Bearer ...". After an issuer's token that matches no rule, no other could be given | `tokens.test.js`, `sign-on.test.js` |
| A node that had been paused blamed the others. Retry was offered where only Discard works. A date before 1970 gave a raw error. The table of replicas named no sites or standbys, and hid the state at 1280 px | None |
| A rejected trade looked like a settled one in a firm's history, and the release of its hold was called "commit". A root that rolls back sends a `Commit` that drops its calls, and traces did not show those | `a firm's history tells a rejected trade from a settled one` |
