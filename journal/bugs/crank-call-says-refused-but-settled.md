# `crank call --key` called a settled trade refused

Reproduction: `crank-call-says-refused-but-settled`

Found by the review of `72f2b53`.

## How it showed

`crank call` ended `unknown`. Run again with its key, during an outage or after the key's window, it said `refused` of a trade that settled.

## Cause

`Error::outcome` counted the attempts of one `send`, and a failure to connect was always `refused`.

## Fix

A `Request` and its clones count their attempts that were not refused, from before each leaves. With a key of the caller's own the count
is not known. A refusal then leaves the outcome `unknown`, by [the same rule](client-says-refused-after-effect.md) as in the other clients, also when
`crank call` reaches no node.

## Test

`refusals::a_refusal_says_nothing_of_another_send_with_the_same_key`, for the client and the command. It was not run without the fix.

## Cost

One more allocation for each call in the client. A first attempt under the caller's own key that is refused now ends `unknown`.

## Independent check

Its test was seen to fail with the fix taken out. An operator's command that is tried again had no test, and was right:
`a_refusal_says_nothing_of_an_earlier_try_of_an_operators_command`.
