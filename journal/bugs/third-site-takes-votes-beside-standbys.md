# A node with a mistyped site got a vote of every kernel

**Fixed.** An independent check of sites found it. A switch was then refused, and a promotion made that node every kernel's only voter.

- **The cause.** That standbys take two sites was checked only when the policy was set.
- **The fix.** `Map::check_profile` refuses a third site beside standbys, also after a promotion. In any cluster it refuses a name that differs from a site's only in its capitals. Without standbys, another name is a new site.
- **The tests.** `a_mistyped_site_is_refused`.
