# After two quick writes, younger waiters saw a condition hold before older ones

**Open,** and small. An independent check of the core saw it twice with 10,000 waiters, against the guide's "oldest first".

- **The cause.** A write begins a round, in which waiters look oldest first. One that comes during a round puts those who have looked behind those who have not.
- **What stands in the way.** To begin again at each write would starve the younger ones beside steady writes.
- **The test** `waiters_pass_oldest_first_though_a_write_comes_while_they_look` is expected to fail.
