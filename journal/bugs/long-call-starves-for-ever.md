# A long call starved

- **Found by** an independent check of the limits.
- **It showed** beside ten small requests a second at its root.
- **Cause.** A root released its fields after a second, though its callee was answering.
- **Fix.** It lets go only for what is paused or down.
- **Test.** `letting_go::a_call_that_takes_seconds_ends_beside_requests..`.
- **Cost.** The small requests wait for its second attempt.
