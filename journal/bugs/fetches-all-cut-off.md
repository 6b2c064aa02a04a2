# Calls that had waited for a turn were sent too late to be answered

**Fixed.** It was shown by an independent check of the clients. At 160 payments a second, none succeeded.

- **The cause.** The wait for one of 128 turns used up the call's timeout.
- **The fix.** The timeout begins with the turn, and a call that gets none in time is unsent. There are up to 2,048 turns.
- **The test.** `a_call_that_has_waited_for_its_turn_has_all_of_its_time_or_is_unsent`.
- **The cost.** Under overload a call can last twice its timeout.
