# Ample funds woke only 64 waiters

- **Found by** an independent check of the core.
- **It showed** as a fee of 1 that was refused as `Short` two seconds after a deposit of a million, behind 300 trades that waited elsewhere.
- **Cause.** One step woke 64 places, and relied on those coming back to wake more. A last try refused whoever was behind a place that was asleep.
- **Fix.** A step that stops at its limit sends the home a message to go on. A last try adds up the older places, woken or not.
- **Test.** `cut_offs::funds_wake_all_that_they_cover_though_the_first_do_not_come_back`.
