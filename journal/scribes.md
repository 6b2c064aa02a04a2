# Judging transactions from outside

The outside check knew one transaction, Tidewater's trade, whose changes commute. So no rule saw the serial order, time, a redo's answers, sites or sinks, where independent checks of `627c58c1` then found wrong answers.

| Option | Why or why not |
|---|---|
| Take over an earlier checker, with its small language of steps | It covers more, such as escrows and ranges. But its judge runs each program again, in 500 dense lines that do not know that a call follows its own transaction's message |
| Search for an order, as [the oracle](../docs/internals/oracle.md) does | A search can give up, and a record has thousands of transactions |
| **Books that are only added to,** as in Elle's lists | Chosen. Each step says how long its book was, so the order of any two that conflict is known, and Python's `graphlib` finds a circle |

One load and one set of rules then serve four clusters. A recovery or a site's loss only decides which answers may change, and the last answers must explain the books exactly.
Any lost write moves all later places in its book, so a recovery has much to revoke: 47 of 963 requests in the first run, beside 50 that were lost.

The clusters are in the full run only, and take under a minute each. They leave out escrows, ranges of rows, split actors, Rust and Kafka.

On `627c58c1`, 38 seconds of `serial` fail three rules, as they should: calls pass their own transaction's messages, the order has a circle, and time goes back.

## A wrong guess

The rule for sinks first allowed no retraction after a promotion that lost nothing. One took back four events and published them anew, since the standbys did not know that their last batch was committed.
The manual allows that, and the table ended right. After a promotion the rule now allows that, but only for the words of the last two scenes.
