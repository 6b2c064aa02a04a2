# Calls to a dead kernel locked healthy actors

- **Found by** an independent check of the limits.
- **It showed** with 20 such requests a second, beside which 97% of healthy payments took seconds.
- **Cause.** A call was sent without asking whether its kernel was silent, and was checked only a second later.
- **Fix.** No wait begins for a silent kernel. See [the design](../waits-and-budgets.md).
- **Test.** `letting_go::a_call_to_a_kernel_that_is_known_to_be_down..`.
- **Cost.** A kernel pings a quiet peer that a transaction depends on.
