# The Rust client never got a large result over a slow link

**Fixed.** An independent check of the clients found it.

- **How it showed.** 800 KB at 400 kbit/s arrived three times, and the call stayed `unknown`.
- **The cause.** An attempt was taken for lost after 15 s, even while its answer was coming in.
- **The fix.** While a stream is in the middle of an answer, its attempts last until their requests' own timeouts.
- **The test.** `an_attempt_is_not_taken_for_lost_while_an_answer_comes_in`.
- **The cost.** One more reading of the clock for each attempt.
