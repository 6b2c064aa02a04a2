# A follower of a quiet feed gave up during a rolling restart

**Fixed.** An independent check of the clients' fixes found it.

- **How it showed.** Nodes stopped in turn, 6 s apart. Followers with a timeout of 8 s failed, though two nodes always served.
- **The cause.** Since [an earlier fix](event-loops-ignore-their-timeout.md), all three clients took a stream for stuck if it ended with 503 before its first heartbeat.
- **The fix.** A stream whose node says that it is stopping does not count as stuck, just as one whose connection breaks does not.
- **The test.** The row `RestartsUnderAFeed` of the table in `client_cases.rs`.
- **The cost.** The clients depend on the first words of that error's detail, since a stuck feed has the same code. A node that stops under a stuck feed begins the timeout anew.
