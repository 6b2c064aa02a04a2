# With `--request-timeout-ms 20000`, the Rust client with no timeout gives up a saved call of 40 s on a healthy cluster

**Open.** An independent check of the clients found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/connectors/long-time-limit-breaks-waits.py) is expected to fail.

With `--request-timeout-ms 20000`, the Rust client with no timeout gives up a saved call of 40 s on a healthy cluster (N95, N96).

It drops its stream after 12 s, before the node says that the call still runs. Controls: the default limit, and the Python client.
