# `Date.parse("2023-00-01")` gives a day in 2000

**Fixed.** An independent check of apps left it as a lead.

The engine took an ISO date whose month or day is 00 for a date in another format. [A patch](../engine-patches.md) makes it invalid, as the language demands.
The test is `engine::a_date_with_a_month_or_a_day_of_zero_is_invalid`.
