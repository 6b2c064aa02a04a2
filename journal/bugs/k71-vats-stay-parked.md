# K71: vats with 2,000,000 messages for each other stay parked

**No bug.** An independent check of the documents listed it. It is the bound that [firms-park-each-other](firms-park-each-other.md) kept on purpose.

Such a vat is parked at a crank that adds to its backlog. Up to that crank, one that would soon have stopped looks exactly like one that never does. So any rule that wakes it by itself either has a
higher number with the same end, or lets one request fill the memory of every replica. Nothing is lost, the vats are listed, and `crank resume` goes on.
`a_vat_that_floods_itself_without_end_is_still_parked` guards that.
