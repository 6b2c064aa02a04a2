# Requests were never refused whose messages waited for busy actors

- **Found by** an independent check of the limits.
- **It showed** when 20 s of load left 200 s of work.
- **Cause.** A transaction that waited for a lock named no request to blame.
- **Fix.** It names its trail, and the likeness widens after as many as the queue may hold.
- **Test.** `later_hops::requests_are_refused_whose_messages_wait_for_busy_actors`.
- **Cost.** While the queue is full, all of that principal's calls of that method that send are refused.
