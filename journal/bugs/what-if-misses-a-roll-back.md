# What-if passed a module that keeps what the deployed one took back

- **Found by** an independent check of the auditor's tools.
- **It showed** when a quote's accounts were on another kernel. A candidate that had lost its `rollBack` had no differences, and would have taken money.
- **Cause.** A root's conduct had only its own kernel's changes. The other parts are tried before it is decided whether they stay.
- **Fix.** The conduct names the calls to other kernels that were taken back, if any part has changes.
- **Test.** `candidates::whether_calls_are_taken_back_is_compared_wherever_they_ran` in `audit/tests/explain`.
