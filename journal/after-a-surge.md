# After a surge

**Problem.** In several workloads, trouble outlasted its cause. Unless said, figures are single runs on 24 nodes of [the rig](rig.md), at 13,000 requests a second, on a machine with far more work than cores. They give a direction only.

## Doubts

After three times saturation, no second was usual. We had suspected checkpoints. But ten seconds later the nodes still answered twice what was offered, and refused 10,000 attempts a second.
The generator was sending again the 318,273 trades that had ended as `unknown`. In the surge it had fallen behind with reading answers, and so had the nodes with refusing, until for one second a single trade was answered in time.

| Change to the Rust client | Why |
|---|---|
| A kernel that refuses all actors of a type is rationed, as a hot actor was | A refusal in the client costs neither side a line |
| Each kernel has its own throttle | One full kernel held back all retries, or else the others' answers paid for its own |
| A retry that is held back waits in line, the most urgent first, and is given up with 400 ms left | It used to sleep for seconds more, and might then leave too late to be answered |

They were measured only together, at 78,000 requests a second for 20 s, with clients that give up after 1 s. The later build also had [the priorities that lost](the-peak-on-one-machine.md#what-lost).

| | Before | After |
|---|---|---|
| Settled in time in the surge: mean; worst second | 24,700; 1 | 30,200; 17,900 |
| Ended as `unknown` | 318,273 | 47,851 |
| p99 of each second from 1 s after it, where 32 to 54 ms was usual | 900 to 990 ms, for all ten | 137, 110, 47, 93, 47, 66 ms |
| Given up after a stall of 4 s at a cold start | 2,706 | 1,558 |

Without those priorities, `small-overload` gave 129% of saturation, and was usual 1 s after the surge, against a usual p99 of 70 ms. Its refusals took up to 222 ms, which misses the 200. `overload-collapses-goodput` gave 92%. **The stall still misses its target.** Its clients give up after 5 s, so the first must be answered within a second of its end. That second goes to an election, and to the client's pauses of up to 1 s after 503.

A client cannot tell a full kernel from its refusals alone, since a third of a kernel's calls may be refused for one stalled firm. So it heeds only the leader's own words.

## A rest that was cut short

`hot-actor-starves-neighbours` had come back: after one hiccup, 700 trades a second got through in place of 3,500, for good. A costly vat rests for a number of batches, and an empty one counts as sixteen.
A leader whose credits were all lent had nothing for a batch, and cut empty ones. So the neighbours got 64 credits for each crank of about 90 ms, and their queue never drained.

It now cuts none while requests wait. The longest wait fell from 17 s to 0.4 s.

## A door's copies

In `cold-start-collapse`, a leader with 390 requests a second refused up to 1,300 tries. A call that may have been saved cannot be called refused, so its door sent it again at each inquiry, every 400 ms. It now rests for one to four election timeouts first. No gain was shown.

That reproduction gives one node 2.5 times the CPU of an average kernel, which has shrunk to 0.03 cores. Its kernel then gets about 0.012, and makes half of the deliveries that it needs, so it showed before this change, and once even its control failed. With 0.06 cores there was one slow second, and nothing was given up.
**It still shows.** The one run after the change had 37 slow seconds of 40, and gave up 96,507 trades against 15,048 at `222e0743`. The firm was first seen split after 22 s, and not 3. We do not know why.

Nineteen further runs, on quick builds and a machine whose load went from about 20 to 100, met neither again:

| Build | Runs whose control failed | Slow seconds in the others, where 6 are allowed | Given up |
|---|---|---|---|
| `222e0743` | 1 of 6 | 2, 9, 9, 15, 18 | 10 to 9,586 |
| `950a574c`, with the changes above | 1 of 2 | 5 | 849 |
| `0da72945`, which also keeps thin firms whole | 2 of 6 | 0, 7, 8, 11 | 0 to 9,472 |
| With the next section's change too | 4 of 5 | 1 | 9 |

Every cold firm had split by second 5. So the cold start seems no worse, but **the control may be**: it must have no slow second, and the last row's had one or two.
That row's change should act only on a call that has waited nine seconds. We neither counted those, nor found why some runs recover late.

## A burst that outlasts its clients

In the simulator's story `work_is_as_usual_two_seconds_after_a_stall`, acks seemed to lapse for a second. We suspected the streams, but the trace showed no loss.
Four seconds of calls arrive as one burst, which a leader takes whole, and went on logging until each call's deadline. Kernel 0 began 0.2 s late, so kernel 1 had nothing to do but cheap first hops, and sent it about 1,000 messages.
Kernel 0 ran them in two batches of 0.5 and 0.6 s, when most of their clients had gone. The replies were still being run when kernel 1 handed back its lead.

A call whose turn comes with too little time left now gets 429.

| `SURGE_SEED` 0 to 15 | Before | After |
|---|---|---|
| Seconds until the last slow call ends, after all nodes have stalled | 1.1 to 2.2 | 0.9 to 1.5 |
| After two of three have | 1.1 to 1.7 | 0.8 to 1.3 |
| Calls that finished, in seeds 0 to 2 | 46,808 | 46,814 |
| And that ended as 202 or `unknown` | 7,300 | 2,359 |

Seeds 16 to 47, which were not looked at before, pass too. One takes 1.7 s, where the lead is handed back at 1.6, and the others 1.5 at most.

At first the rule was half of any patience. That would refuse calls with seconds to spare, so it asks for one second at most. A client that waits ten seconds therefore gains less than the story's, which waits one. That was not measured.

## A closed loop that sinks

On 40 machines, a closed loop fell from 150,000 to 95,000 settlements a second after 5 s, much as an earlier one had. The meters show seven leaders whose kernels fell from about 0.52 cores to 0.34, and one that stayed at 0.59. Its archive took twice the others' CPU too, so that machine seems to have become slower.

Every kernel gets an eighth of the requests. The slowest refuses its excess, and those requests keep their places in the loop while they pause, until it sends no more than eight times what that kernel can do. On the rig, about 11,000 of 16,000 were pausing.
So such a loop measures the slowest machine, and its first seconds flatter. Only moving that lead would help. The client's changes took those given up there from 22,342 to 13,559, and did not raise the rate.

## Not done

Too many calls to one actor still slow the others. Nothing was changed for that. In one run it kept 64% of its best rate, and the others had 3 slow seconds of 20.
