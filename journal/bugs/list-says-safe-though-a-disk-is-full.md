# The list called a site safe to lose while a disk in another was full

**Fixed.** An independent check of sites found it. Without that site every call was refused.

- **The cause.** The list counted votes, but a leader takes input only while a majority has room. With three sites it did not ask for history either.
- **The fix.** One function, `Remainder::lack`, asks for votes, history, room, links and settings, of voters and of standbys alike.
- **The tests.** `a_site_is_needed_while_a_disk_in_another_is_full` and `a_site_is_needed_while_it_alone_has_the_history`.
