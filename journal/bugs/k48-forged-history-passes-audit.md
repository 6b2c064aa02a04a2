# A history that former replicas had forged passed an audit (K48)

**Fixed.** It was known from the checks of [outsiders' keys](forged-with-outsiders-keys.md) and [reopened kernels](reopen-excuses-forgery.md).

- **How it showed.** N195 promises that `--keys` catches former replicas once `crank history keys` has run again. They could still sign for batches of any later day, such as a false close.
- **The cause.** Their time was judged by the `as_of` of the end, which they choose themselves.
- **The fix.** Every batch that former replicas sign for must also be from before the auditor saw them gone.
- **What is left.** With keys from before they left, an auditor sees just what it would see if they had stayed, and their signatures were true. Likewise a forgery that is dated wholly within their time looks like an old export. No check of the files can tell these apart, so [the manual](../../docs/operations/auditing.md) asks for fresh keys and for receipts. A cut history that is called lost, or a forged tally, needs a majority's keys too, and an export with no signed end fails `--keys`.
- **The test.** `former_members_cannot_sign_for_later_batches_by_backdating_the_end`.
- **The cost.** An export that only former replicas have signed is read twice. It fails if its kernel's time was later than the auditor's clock when that saw them gone.
