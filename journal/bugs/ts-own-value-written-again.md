# In TypeScript, a row of the handler's own making was written again over a change

Reproduction: none but its test. It was left by [ts-stale-copy-smuggled](ts-stale-copy-smuggled.md).

Who found it is not recorded.

## How it showed

A handler made an order, saved it, and waited. Another delivery cancelled the order. The first then marked its own object as paid and saved it again, and the cancellation was lost.

## Cause

Only what a handler had read was watched, and this one read nothing.

## Fix

The build finds the handlers that store an object or an argument, wait, and store the same one again, or one that it is spread into. For those, a write to that field or table counts as a read, so the second
write throws if another delivery has come between. Nothing new is refused at the build.

To watch every write would be simpler. But then two handlers that each note the time before and after an await would fail each other, and only under load, and a load of more than 4,000 rows would fail by itself.

## Test

`stale::a_value_of_the_handlers_own_is_not_written_again_over_a_change` has four ways that must throw, and four that must not. It was seen to fail without the fix.

## Cost

Such a handler asks for the rows that it has written again as it starts to wait, and they count towards its 4,000.

## Independent check

Of seventeen handlers that write in loops or twice, two were marked wrongly: they wrote one argument, or a spread of it, under many keys. Such a load failed half done, before its 5,000th row.
A key that is made from a loop's item or counter now counts as another key in each round, unless the object was made in an outer loop. `stale::one_value_may_be_written_to_more_rows_than_can_be_watched` was seen to fail without that.

A second check found that this took a fixed key such as `ids[0]` for one that varies, so `savesTheFirstInRounds` wrote over a change and succeeded. The walk had taken a counter for its first value even after `++`.
It no longer does, and a key is now judged in the later round. That handler was seen to fail its test without this.

A third check ran 23 handlers, and three still wrote over a change and succeeded. Each took its keys from an argument's list, and had a second loop that came back to the same rows. The build cannot tell those from a load in pages.
So the rows of both are now watched at run time, but apart from those that were read, and only the latest 4,000 or so: an older one is forgotten, and no load fails for its size.
`stale::a_value_is_not_written_again_over_a_change_under_keys_from_a_list` was seen to fail without that. A crank of such a load, with 500 rows, takes 78 million fuel where one that is not watched takes 53, and its task takes about 200 bytes a row, up to that bound.

## Where the line is

`set(id, { status: "new" })`, an await, and `set(id, { status: "paid" })` holds nothing across the await but, at most, the parts from which both are made. Its second write is the very one that a handler makes with no first write, and
that must replace whatever is there: it is what `set` means, in Rust too. A handler that reads the row again has seen the change, and to write a value of its own then is what any update does.

A handler that comes back to a row from a list only after 4,000 others, and has never read it, is also the last writer. It is the same code as a load, and its task cannot keep every key.
