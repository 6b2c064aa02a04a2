# A call kept its locks behind a message

- **Found by** an independent check of the limits.
- **It showed** when that message waited for a paused actor, a dead kernel or a deploy.
- **Cause.** A wait for messages had no check.
- **Fix.** After 300 ms the transaction lets go, and is woken when the lane is clear.
- **Test.** `letting_go::a_call_behind_a_message_that_waits_for_a_paused_actor_holds_nothing`, and the next.
- **Cost.** One more attempt behind a long lane.
