# A feed at a node that is cut off looks quiet

**Fixed.** An independent check of the clients found it. A node that was cut off went on sending `:`, so no client left it.

- **The cause.** A page from the node's own index counted as proof that there was no news.
- **The fix.** A reader that finds no news asks the node's `Frontier` where the leaders stand, and takes no page from an index that is behind that. If a leader cannot be heard, the stream ends with 503.
- **The test.** `a_feed_ends_at_a_node_that_hears_no_leader`.
- **The cost.** A node with quiet followers reads each kernel every five seconds.
