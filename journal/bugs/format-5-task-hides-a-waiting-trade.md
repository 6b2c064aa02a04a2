# A task of format 5 hid a waiting trade

Found by an independent check of the design's leads.

- **How it showed.** After such a task had changed a firm's cash, a trade that waited for it was woken neither by that credit nor by a later one, and a younger trade passed it.
- **Cause.** The old library writes the account itself. Its row lacks the mark that says that the asset has a line, and the write woke nobody. It took no lock either.
- **Fix.** Each such write minds the escrow's locks, and is followed by `Home::restore_line`, which marks the account and wakes the line.
- **Test.** `escrow::model::a_credit_by_the_old_library_wakes_the_line` covers that method. No test runs the old library itself beside a line.
