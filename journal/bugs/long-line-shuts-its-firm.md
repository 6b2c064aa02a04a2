# A firm refuses all calls while a long line of transfers drains

**Fixed.** An independent check of the rules for money left it as a lead.

It takes many transfers that have been woken, and then a change with no deadline that takes some of their funds. With 20,000 of them in the kernels' test cluster, the line drained in 19 s of its time instead of 0.2 s, and the firm refused 6,245 of 6,261 calls meanwhile.

**Cause.** Each try added up what the older places need, and read up to half of the line for that (`Line::leaves_enough`).

**Fix.** Under rules 3 a long search leaves a subtotal at the place where the funds run out. It is kept up to date, and later searches begin there. Their answers are the same as before.

**Test.** `a_long_line_is_not_read_for_each_try_once_its_funds_have_been_taken`, which bounds the count of batches.

**Cost.** One more row for such a line, and one more read for each change to any line.
