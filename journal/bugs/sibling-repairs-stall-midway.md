# The repairs of different calls of one request stalled midway

**Fixed.** An independent check of repairs found it, with `standing-order-stays-undelivered` and `given-up-call-is-repaired-twice`.

**How it showed.** A loss took three members' payments to one club. The second repair debited its member and stalled, and a repair of that debited again. After another loss, a timer's every later payment became a dead letter.

**Cause.** `ff778a29` let an actor take a request's messages from one repair alone, to mend [a double payment](callee-mended-first-pays-twice.md). It took any two repairs that met at an actor for repeats. The third find was a double payment that it still let through.

**Fix.** That commit is undone, and the double payment is open again.

**Test.** None of its own.
