# A revocation was confirmed in one site during a switch

**Fixed.** An independent check of [the fix for promotions](promotion-undoes-a-revocation.md) found it. The link was cut as a switch began. A revocation was confirmed, and a promotion undid it.

- **The cause.** It waited for the site that the map calls the standbys', which from the switch's order on is the voters' own.
- **The fix.** It waits for both sites.
- **The test.** `a_revocation_waits_for_the_other_site_during_a_switch_too`.
