# A forced removal could give one of three sites a majority

**Fixed.** An independent check of sites found it by reading. No site had been declared lost.

- **The cause.** The seat that a site could no longer fill went to another.
- **The fix.** With three sites or more, `Sites::seats` leaves it empty. If a site's last node is shut out the site no longer exists, and the two that are left share the seats, as after `crank sites lost`.
- **The tests.** `a_node_that_is_shut_out_at_once_gives_no_site_a_majority`.
