# When a client sends again

Two things went wrong. At three times saturation, clients made about seven attempts for each that a node could settle. And a paused leader was replaced
in about 350 ms, but the Rust client went on sending to it for a second.

## After a 429

Pauses alone do not bound retries. With pauses of 0.2 to 4 s, a request that is refused for its 30 s comes about 15 times.

| Option | Why not |
|---|---|
| Give the 429 to the caller at once | The documents promise retries until the timeout, and a bulk load relies on them |
| gRPC's throttle as it is: count refusals, and retry only while they are few | Found by reasoning about its test: once the count has recovered, every request that waits leaves in one wave, before the first refusal is back |
| Also refuse first attempts in the client, as Google's SRE book does | For all requests, it would refuse a hot actor's neighbours too. It is done for each actor, below |
| **gRPC's throttle, and a retry counts as refused until it is answered** | Chosen, in Rust and TypeScript |

It is one number, a debt in time. A refusal adds 5 ms, ten answers take that off, and a retry may leave only while the debt is under 250 ms. So under a
lasting overload a client makes 200 retries a second at most, and one for every twenty answers. A request that may not leave pauses again, and ends with its
429 when its time is up. The Python client has none: it blocks, so a thread that pauses sends nothing new.

The debt is the client's, and not each kernel's. A client that floods one actor therefore also delays its own retries to others, though never their first attempts.
A 429 no longer counts towards passing the leader over, which only made two nodes handle the refusal.

## One hot actor

Refusing first attempts still took the spare CPU of the node that runs a hot actor. So once an actor has given 50 refusals with no pause of 250 ms, the Rust client sends it
three attempts for each two answers, and refuses the rest itself. Sending nothing for a while after each 429 was not built: refusals can come late and in a stream,
and the actor would then run dry.

`bench/run small-hot-contract --rate 1500 --usual-ms 60`, one run each on eight busy cores. The second also has the gathering of lines.

| | Share of the actor's best rate | Others' worst p99, over 60 ms |
|---|---|---|
| Without | 70% | 6.8 |
| With | 82% | 3.7 |

Neither meets the mark of 90% and 2.

## After a silence

Sending again is kept for evidence of loss: a broken stream, a probe that goes unanswered for 800 ms, or the other nodes' word that the node is gone. Sending
*new* requests elsewhere needs no evidence, since it costs only a hop.

| Silent for | Before | Now |
|---|---|---|
| 100 ms | | Probes, and asks another node for the routes. New requests go to other nodes until the probe is answered |
| 300 ms | Probed, and asked for the routes | Ends the attempts as soon as the other nodes have lost it. Their survey takes 250 ms |
| 900 ms | Ended the attempts | Ends them, if the probe is still unanswered |

The other nodes' word was there before, but the link did not look at it while it waited for its probe.

`bench/run node-paused --rate 6000 --kernels 12`, one run each on eight cores of a busy machine, with the same nodes:

| | Longest gap of a kernel | Longest wait |
|---|---|---|
| Client of c45a34cd | 597 ms | 1,012 ms |
| Now | 296 ms | 416 ms |

With a node that is cut off, they are 618 and 1,188 ms against 415 and 444, though not on the same build of the nodes. With a killed node the gap is 43 ms. The Python and TypeScript clients still leave a silent node only after half of their timeout.
