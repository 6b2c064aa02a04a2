# Behind nginx, events and the Rust client's calls never arrived

Reproduction: `events-held-by-proxy`

## Cause

nginx buffers responses, and reads a whole request before it passes it on.

## Fix

Streamed responses have `X-Accel-Buffering: no`. Through a proxy the Rust client sends whole batches, and any node relays the others' `/v1/node/` routes.

## Test

`addresses::commands_need_only_a_proxy_to_one_node_and_pass_over_a_silent_address`.

## Cost

Through a proxy, a client has at most 32 batches under way.
