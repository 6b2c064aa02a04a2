# Operators' commands stopped at a frozen first URL

Reproduction: `first-url-blocks-commands`

## Cause

They moved on only from an address that refused the connection.

## Fix

All addresses are probed at once, and the first that answers is used. A node that owes an answer is probed too. In Python and TypeScript, an attempt gets at most half of the timeout if there is another address.

## Test

`addresses::commands_need_only_a_proxy_to_one_node_and_pass_over_a_silent_address`.

## Cost

250 ms for each command while an address is silent.
