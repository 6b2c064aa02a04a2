# The console takes a 202 for a result

**Fixed.** An independent check of the clients found it.

The console takes a 202 for a result (N115, N6).

A call that outlasts the time limit and then fails is shown as a success, `null as of batch N`, just like one that
succeeded. Its key is forgotten too. Control: the same failure within the limit. Needs chromium and the package playwright.

## Fix

An answer with no result is shown as running. Its key is kept, so that to send it again waits for the same call.

## Test

The test of calls in `console/tests/pages.test.js`.

## Cost

None.
