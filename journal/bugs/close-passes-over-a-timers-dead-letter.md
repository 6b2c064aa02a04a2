# A close passed over a timer's dead letter

- **Found by** an independent check of closes and audits.
- **It showed** as a close that said the work "waited for a time", while 400 lay in a dead letter.
- **Cause.** A dead letter of a timer had the bearing of the timer.
- **Fix.** Every dead letter is undelivered, or an open trade.
- **Test.** `the_dead_letter_of_a_timer_is_undelivered` in `kernel/tests/kernel/closes.rs`.
- **Cost.** Such a close now needs `--accept-messages`.
