# A close said that no trade was open beside a timer that owed an amount to a field

- **Found by** reading, and then a script on real nodes.
- **It showed** as "No trade was open" with 100 missing, both for a timer and for a sleeper with no undo.
- **Cause.** The kernel cannot tell an amount in a field from any other value, and the report claimed more than was checked.
- **Fix.** The report names the timers and tasks, and says that no trade was open only if there are none. If no escrow holds anything, the command also exits with 1, unless the difference is accepted. [The options](../what-a-close-checks.md#timers-and-sleepers).
- **Test.** `a_close_names_the_timers_that_it_cannot_check_and_with_no_escrow_they_fail_it` in `cli/tests/cluster/closes.rs`.
- **Cost.** An app with timers and no escrow needs `--accept-difference`. One that has escrows and also amounts in fields gets the names, and exit status 0.
