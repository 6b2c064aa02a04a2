# Behind a proxy, the Rust client waited out its timeout for half an answer

**Fixed.** An independent check of the clients' fixes found it.

- **How it showed.** A node behind nginx fell silent in the middle of an answer. The call was never repeated, and ended `unknown`.
- **The cause.** [An earlier fix](slow-answer-cuts-rust-stream.md) kept attempts alive while an answer was unfinished, even if no more of it came.
- **The fix.** They are kept alive only if bytes came within the last 15 s, which is an attempt's time limit.
- **The test.** `an_attempt_is_taken_for_lost_if_its_answer_stops_halfway`.
- **The cost.** One reading of the clock for each chunk that ends within an answer.
