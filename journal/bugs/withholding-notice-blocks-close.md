# The notice that a kernel withholds calls blocked every close

**Fixed.** An independent check of recovery and the close gave the lead.

- **How it showed.** The close failed with `trades_open`, and named only "stalled".
- **The cause.** The notice is an incident, and was taken for one of a loss.
- **The fix.** It stands for no work, so it is not in flight. Each withheld call has its own incident, which names its handler and still blocks.
- **The test.** `a_withheld_call_keeps_the_day_open_but_the_notice_does_not`.
- **The cost.** None.
