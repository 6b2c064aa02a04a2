# The store lacked more than 2 s just after an election (L11)

**Fixed.** An independent check of the promises found it, by reading.

- **The cause.** A replica learned where the store's segments end only in a round that found all of its own there. A busy follower is always a segment ahead, so as the new leader it sent nothing, or all since it last knew.
- **The fix.** Every replica notes that end at each segment that it finds there, and at the first that it does not.
- **A leader that cannot reach the store** left it 15 s behind, until a follower noticed. Now a leader whose turn fails or takes over 800 ms asks its followers to send for 3 s.
- **The tests.** `a_follower_that_is_always_ahead_of_the_stores_segments_can_send_as_soon_as_it_leads`, and `followers_send_what_their_leader_cannot`.
