# `CRANK_SEED` overruled `crank test --seeds` in silence

**Fixed.** An independent check of the manual gave the lead. The flag now wins. The test is `what_a_test_would_overlook_fails_it`.
