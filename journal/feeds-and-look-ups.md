# Feeds and look-ups

**Problem.** Trades settled, and then nobody could get at them. A key was forgotten after 15 minutes. Events had a cursor for each kernel, and a kernel kept 16 MiB of them:
17 s at the peak, had Tidewater emitted any.

## Where the outcomes come from

| Option | Cost | |
|---|---|---|
| One indexer that replays the history | A replica takes 35 µs a settlement, so 4.7 cores at the peak, and every kernel's state in one process | Not built. It fits on none of the target's machines, and needs a second one for failover |
| Send each event to its recipient's kernel, and keep it in that state | A sixth delivery, and packets for leaders. The largest firm's home would get a third of all trades, which splitting exists to prevent | Not built |
| **Followers keep what they compute anyway** | No replay, no packet, and nothing on the preferred leader | Each follower has a copy, so a failover loses no time. Replay is left for gaps |
