# With 0.33 s of delay each way, a cluster never became ready and made no token

**Fixed.** This is K66, which the fix of [another bug](slow-witnesses-keep-nodes-apart.md) had left.

## How it showed

No kernel had a leader after 50 s, and a secure cluster refused to make tokens.

## Cause

Each election was cut short by the next, and a round of questions to witnesses ended after 1.2 s.

## Fix

Elections that fail have since been made to grow longer. A round now lasts twice as long as a majority last took to answer, up to nine seconds, and a petition to a seed allows for that. Answers that come after their round are timed too.

## Test

`a_group_starts_and_serves_with_a_third_of_a_second_of_delay_each_way`, and the token in `nodes_that_start_together_hear_each_other_though_all_witnesses_are_slow`.

## Cost

A question to a silent node keeps its socket for nine seconds.
