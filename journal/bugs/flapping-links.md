# Trades waited for over five seconds while a leader's links came and went

Reproduction: its test.

Found by the review of `72f2b53`.

## How it showed

The review saw it with links that flapped every 0.3 s, and left no script. In the simulator, single trades waited for 6 and 7.6 s.

## Cause

A leader that is silent for 0.3 s stays leader, and stays live for doors. A forward that was lost was sent again only after 0.8, 2.4 and 4.8 s, and each of those tries could fall into the next outage.

With real processes, four kinds of flapping gave no wait of over 0.9 s even before the fix: connections closed, bytes held, bytes dropped by a proxy, and packets dropped. So the review may have met another cause,
such as a link whose handshakes keep timing out. That is [a cut link](leader-cut-off.md).

## Fix

The leader's answer names the question that it answers. If an earlier question has had none, it was lost and not slow, so the door sends its unanswered operations again at once, and streams ask where they stand.
A route that has gone round a link returns to it only after that has answered without a gap for an election timeout.

Sending again after any silence was rejected: an overloaded leader is silent too, and would get everything twice.

## Test

`links::trades_go_on_while_the_links_of_a_leader_flap` allows no trade two seconds of simulated time. Without the fix, and also with only the ways round cut links, the longest took 7.6 s.

## Cost

Peer protocol: `WhoLeads` and `Leading` carry the time of the question.

## Independent check

The test was run with ten other rhythms, from 50 ms down in every 100 to 750 ms in every 800, with cuts in one direction too, and with two shards. Every run passed the audit.

Where the connection closes with each outage, no trade took over 1.7 s. Where messages vanish unannounced and the rhythm divides the door's pauses, a trade took 5 to 20 s: every try falls into an outage, and no question does.
That was not changed. Over TCP a message cannot vanish while later ones arrive, unless the connection closes.

A second check, by reading, found that this breaks no promise. None bounds how long a trade takes while a link keeps failing. The 20 s are counted over all attempts under one key, and the limit of D14 is on each attempt.
D64 holds for a majority that can talk, and once faults end. D32 is about leaders that cannot reach each other at all. The trades did end, once each, and the audit passed.
A real node also drops a message unannounced if 16 MiB already wait for that peer. That is overload, and to send everything again would add to it.
