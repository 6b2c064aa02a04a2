# A close whose answer was lost was reported as refused

**Fixed.** It was shown by an independent check of the clients. Python and TypeScript said `refused` of a close that was made.

- **The cause.** It was retried as a read.
- **The fix.** Each client sends all commands through one method.
- **The test.** The table in `client_cases.rs`, which the three clients and the command line all run.
- **The cost.** None.
