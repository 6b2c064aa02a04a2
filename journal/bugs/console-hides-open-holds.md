# The console hid a stalled task's open holds

**Fixed.** An independent check of the clients found it. Discard said that nothing more is done, and released a hold whose payee had been paid.

- **The cause.** The page ignored an incident's `holds`, which `crank incidents list` shows.
- **The fix.** It lists them. Succeed says that it commits them, and Fail and Discard that they release them.
- **The test.** "a stalled task shows its open holds, and each remedy says what becomes of them". Before the fix, the check's script showed it in a browser.
- **The cost.** None.
