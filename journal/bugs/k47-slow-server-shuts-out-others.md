# One slow server had the calls to all others refused (K47)

**Fixed.** An independent check of the documents listed it.

- **How it showed.** With 1,000 calls open to a slow server, the first call of every new request on that kernel was `unsent`, whichever server it was for.
- **The cause.** A kernel had one bound for all its open calls.
- **The fix.** Under rules 3, a server with fewer than about 125 calls may use a reserve of 500, and pass those that wait. It takes five slow servers to fill both.
- **The test.** `kernel/fetches::a_slow_server_that_has_filled_the_list_shuts_out_no_other`.
- **The cost.** The kernel reads the URL of each call. The reserve is half of what undos had to themselves.

K47 also says that one client of an open cluster can have a method refused for everybody, by leaving dead letters. That is no bug. The refusal is for one principal's calls of one method,
and an open cluster has one principal, who is an admin and could as well pause the actor. With tokens, only that client is refused.
