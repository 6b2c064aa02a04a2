# With `--request-timeout-ms 20000`, the Rust client with no timeout gives up a saved call of 40 s on a healthy cluster

**Fixed.** An independent check of the clients found it.

With `--request-timeout-ms 20000`, the Rust client with no timeout gives up a saved call of 40 s on a healthy cluster (N95, N96).

It drops its stream after 12 s, before the node says that the call still runs. Controls: the default limit, and the Python client.

## Fix

The Rust client asks each stream to answer within ten seconds, as the other clients already asked.

## Test

The table in `crates/cli/tests/cluster/client_cases.rs`, which runs against the three clients and the command line.

## Cost

None.
