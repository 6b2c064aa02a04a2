# `crank recover --accept` overlooked a gap that had opened since the report

**Fixed.** An independent check of recoveries found it.

- **How it showed.** The shared store lost a segment between the report and `--accept`. The recovery was installed with no warning, and the next export was short.
- **The cause.** The nodes get their files with the report, and `--accept` installed those with no further look at the store.
- **The fix.** The report that the nodes keep says how many segments the store had (`recover/stock.rs`). If it has fewer, the recovery is worked out again. A new gap gives that another hash, so the old one is refused.
- **The test.** `a_report_is_not_accepted_once_the_store_has_a_gap_that_it_does_not_name`.
- **The cost.** One listing of each kernel's segments for the report, and one for `--accept`. It goes by names, so damage within a file in that time is left to the scrub.
