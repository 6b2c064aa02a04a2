# Nested calls broke traces

- **Found by** an independent check of the limits.
- **It showed** after one transaction that nested seven deep. Under a limit of 8 GiB, one that nested 40 deep halted every replica.
- **Cause.** Each level mapped a whole new stack.
- **Fix.** A nested run goes on below its caller, while a whole limit on depth still fits there.
- **Test.** `sandbox/tests/limited.rs`.
- **Cost.** None.
