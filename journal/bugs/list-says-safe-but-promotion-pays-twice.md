# The list called a site safe to lose while no standby had the history

**Fixed.** An independent check of sites found it. Standbys that had come back empty were still fetching the history when the voters' site was lost. A key then ran twice, and a feed had lost its events.

- **The cause.** `lack_of_standbys` counted a standby as soon as it followed the log.
- **The fix.** It counts one that also has the history, unless no voter has that either. The key itself is safe now [whatever history is lost](text-key-runs-again-after-a-gap.md).
  A promotion's report also says that standbys cannot know whether they had been given up (L2). Nothing that survives can show that, so it does not say whether they were.
- **The test.** `the_voters_site_is_needed_while_the_standbys_lack_its_history`.
- **The cost.** None.
