# A transfer that was short was called late, and named a healthy party

**Behind a place whose root's kernel was down.** Found by reading.

- **Cause.** Its last try asks that root whether the place still stands. The silence was taken for a party's.
- **Fix.** The root knows its parties' kernels. If the silent one has none, the refusal waits for it, as an `apply`'s does. Otherwise it names the party there.
- **Cost.** That refusal comes only when the kernel is back. The transfer holds nothing meanwhile.
- **Tests.** In `cut_offs.rs`: `a_transfer_behind_a_place_whose_root_is_away_does_not_blame_its_parties` and `it_is_late_all_the_same_if_a_party_is_on_that_kernel`.

**The second of two with one deadline.** Found by an independent check of the core, with no fault.

- **Cause.** The first had waited until the deadline. Only a transfer that had been short before got a last try.
- **Fix.** So does one whose deadline has passed while its transaction waited for funds.
- **Test.** `a_second_transfer_with_the_same_deadline_is_short_and_not_late`.
