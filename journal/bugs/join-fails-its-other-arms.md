# A join's healthy calls failed with another's message

- **Found by** an independent check of a busy day, against a model.
- **It showed** as one confirmed request in 1,200 that lacked its payment. A transaction had sent an actor a message that fails, and then called it and a healthy actor in one join.
- **Cause.** The messages before a join's calls are delivered together, to save round trips. If one failed, every call got that failure. The oracle's model had copied the rule.
- **Fix.** After such a failure the calls are made in turn, each behind its own messages. Only that case costs more round trips.
- **Test.** `send_order::in_a_join_only_the_call_behind_such_a_message_fails`, and the oracle, whose model now has the rule of the manual.
