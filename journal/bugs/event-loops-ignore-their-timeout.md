# A client's loop over a stuck feed never ended

**Fixed.** An independent check of the clients gave the lead.

- **How it showed.** Nodes opened each stream and then ended it with 503. All three clients reconnected for ever, whatever their timeout, so the feed looked quiet.
- **The cause.** Any frame began the timeout anew, and every stream opens with one. A stuck feed also sent heartbeats until it failed.
- **The fix.** A stream has served only if it gave an event, or a frame after its first. The timeout runs from the end of the first of a row of streams that nodes ended unserved. A node sends a feed's heartbeat only while it can hear every kernel's leader.
- **The test.** The row `HasAStuckFeed` of the table in `client_cases.rs`.
- **The cost.** A follower that is to outlast a long outage needs a longer timeout, or must loop again, as the clients' documents have always said.
