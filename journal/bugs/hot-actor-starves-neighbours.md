# A flood of costly messages made the neighbours wait for seconds

Reproduction: `hot-actor-starves-neighbours`

Found by the review of `72f2b53`.

## How it showed

While one firm had 500,000 messages queued, of 290,000,000 fuel each, trades between other firms waited 18 to 20 s, and over 100,000 attempts got 429.

## Cause

A vat that overspends sits out rounds, but rounds take no time once the others have nothing to do. So every batch ran the others' work and then one costly crank.
A leader gives a kernel that is behind 32 requests a batch, so only about 500 a second came in. A vat whose queue had emptied also forgot what it had overspent.

## Fix

After a crank that cost more than its batch's budget, and more than 8,000,000 fuel, a vat *rests*: it gets no turn for as many batches as the crank cost (`kernel/src/queue/rests.rs`,
`mail/rests.rs`). A rest goes on when the queue empties. It is multiplied by the number of vats that rest, so several floods share one half of the batches and do not run back to back.
A batch with no inputs and nothing to run counts as sixteen, so an idle kernel loses little.

To let the leader take more requests beside a flood was only reasoned about. Each hop would still have waited for two or three costly cranks.

## Test

In `kernel/fairness`: `costly_messages_get_no_more_fuel_than_the_batches_have_for_everyone_else`, with one flood and with five, and
`a_vat_whose_costly_messages_come_one_at_a_time_rests_all_the_same`. Both count fuel, and failed without the fix. `costly_messages_wait_for_only_a_few_batches..` bounds the cost.

On real processes the longest wait is now 0.1 s, and nothing is refused. With cranks of nearly 500,000,000 fuel it was 0.5 s on two kernels and on four, and 0.4 s beside five floods at once.
One later run of the reproduction, at a load average of 215 on 32 cores, waited 13.8 s. The same build gave 0.2 s once the machine had eased, so the load is the likely cause: a kernel that needs over half of its time for the others still falls behind.

## Cost

Costly cranks get about half of a kernel that has other work. The message after one waits for up to 62 batches, or 4 empty ones, times the number of vats that rest.
Format: the new section `Rests`, and a count in each queue's clock. Results: the order of cranks after a costly one.

## Limits

An actor that shares the flooded vat waits for one crank and its rest at each message.

## Independent check

A costly message to each of many vats still made a newcomer wait, which [has since been fixed](first-cranks-starve-neighbours.md). The limit above is mild: fifty calls to the flooded actor itself, from another sender, waited for under three costly cranks in all, and a test now demands that.
By reading, rests and their clock are saved and restored whole, and a vat that is paused or parked during a rest is not lined up twice.
