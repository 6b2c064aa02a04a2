# `CrankSiteDown` could not fire for the voters' site

**Fixed.** An independent check of sites found it. That is the one loss that needs an operator.

- **The cause.** Only the steward published the metric, and it is in that site.
- **The fix.** While the control kernel has no leader, each of its replicas surveys and publishes. The alerts heed those only while no leader is scraped, so a site that is cut off does not report the others as down.
- **The tests.** `the_voters_site_is_needed_while_the_standbys_lack_a_setting_and_their_metrics_name_its_loss`, and a case in `alerts.test.yml`.
