# A parked sender and its receiver waited for each other

- **Found by** an independent check of the limits.
- **It showed** in a flood whose handlers called the sender back for a receipt.
- **Cause.** A parked vat served no call that sends, also if its own messages waited behind the caller.
- **Fix.** It serves such a call if that blocks a lane of a vat for which it has messages.
- **Test.** `letting_go::a_parked_sender_serves_the_calls_of_its_own_messages_though_they_send`.
- **Cost.** What those calls send is bounded only by the limits in bytes.
