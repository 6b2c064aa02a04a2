# Leads on the server and its clients that are no bugs

**No bug.** Independent checks left these. Those that were bugs are [quiet-feeds-shut-out-calls](quiet-feeds-shut-out-calls.md), [export-at-the-upgrade-fails-as-receipt](export-at-the-upgrade-fails-as-receipt.md) and [endless-timeout-panics](endless-timeout-panics.md).

These were tried on a real node:

| Lead | Verdict |
|---|---|
| 30 readers of huge events did not finish | Each got all 60 events of a megabyte within 14 s, as 30 principals and as one, and likewise all that `/v1/events` keeps. The node grew by at most 124 MiB |
| 1,800 unread views did not finish | All were answered, the node grew by 45 MiB, and none of another principal's 320 calls failed or took over 122 ms |

These were judged from the code:

| Lead | Verdict |
|---|---|
| A narrow token gets 503 for a request from before the upgrade | [Nobody has noted its method](old-index-passes-scope-check.md), so 200 could leak and 403 could be untrue. The error and the changelog say what to do |
| With over 5,000 slow calls, the Rust client gives up saved calls | The principal is beyond its places, so no node says for 30 s that they still run. The error is `unknown`, and names the request |
| A fetch stalls if its handshake races its deadline, or its server demands a client certificate | By then a connection has taken the request, since TLS 1.3 refuses a client only after it has begun to send. `unsent` is said only when it is certain |
| An unread batch blocks its HTTP/2 connection | Its unread lines fill that connection's window, as the protocol has it. Only the client that does not read waits |
| One crank of 150,000 events adds 270 MiB | Each event takes over 2,500 units of fuel, so no crank has more than 200,000 |
