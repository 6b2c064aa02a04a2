# Overload

[admission.md](admission.md) has the design that replaced these.

**Problem.** Offered about twice what it could do (64 kernels, clearing skew, on part of a crowded machine), the cluster
settled 3,000 trades a second, with waits of 20 s. The kernel's door was meant to prevent this, and refuses narrowly, but it
refuses by running a request's first crank and rolling it back. By then the request has been logged on three replicas. And every
request wins a fair turn, so on the largest firm's kernel a crowd of retries outweighs the one vat that they all wait for.
That explanation comes from reading the code. It was not confirmed by a profile.

## Options

- *A limit on requests in progress, for each kernel.* Only reasoned about. It bounds waits by Little's law, but requests that
  wait for a dead kernel or one flooded firm would fill it, and traffic that needs neither would be refused.
- *Heavier turns for vats with a backlog.* Only reasoned about. It changes the logged rules, rewards floods, and still logs
  every refusal.
- *Ration requests in the leader.* Built (`replica/pace.rs`, `intake.rs`). Packets go first. While the kernel has work left
  over, a batch takes only the requests that its fuel could see through, so the excess waits outside the log, where its age is a
  true sign of overload. A long queue that has stood for 100 ms refuses newcomers. Nothing here looks at other kernels, so it
  cannot refuse traffic for another's fault.

The client also paused only 25 to 50 ms after its first 429, which made about eight attempts in the first two seconds. It now
starts at 200 to 400 ms, which makes about four.

## Figures

`bench/run overload --contracts 100000 --rate 35000 --seconds 13`: 64 kernels on a quiet machine with 32 cores, one run each.
35,000 is roughly what that build could carry there, not Tidewater's peak.

| | Thousands settled in each second from the surge on | Normal after | 429s | Memory of a node |
|---|---|---|---|---|
| Before | 21, 46, 46, 30, 30, 21 | 4 s | 161,000 | 767 to 1,174 MiB |
| Rationing, with a fixed short batch beside floods | 32, 53, 27, 21, 19, 20 | not in 8 s | 150,000 | 748 to 1,199 MiB |
| Rationing, with short batches that follow the commit time | 27, 47, 43, 31, 26, 22 | 4 s | 61,000 | 772 to 1,166 MiB |
| The same with `--rate 50000`, on a contended host | 25, 34, 39, 37, 39, 39 | not in 8 s | 376,000 | 779 to 1,379 MiB |

So the gain shown is modest: the worst second rose from 69% of peak to 87%, with well under half the refusals, in single runs. The collapse
itself did not appear on the quiet machine even before the change, so these runs do not prove it cured. On the crowded one, both builds
fell to a few thousand a second, but other work held the load average near 200, which makes that comparison worthless.

No run had an election, nor did `busy` (32,768 in flight for 8 s, 33,000 settled a second). Its longest wait was 12 s, probably a request that was
refused again and again.

**What still stands in the way.** Admitted requests wait up to 3 s in a surge, far beyond the 100 ms at which a leader sheds. So most of the
queue must be elsewhere: in sockets, in the node's inbox, which clients may fill with 32 MiB, or before the largest firm, which closes its door at
10,000 messages. That was not profiled. Next would be to stamp each request as it is read and refuse by that age, and to set a vat's limit by
how long its backlog takes to drain.

**The first attempt made it worse.** The largest firm fell behind, was taken for a flood, and was given batches of an eighth
of the fuel, too little ever to catch up at that machine's round trip. See [floods-and-neighbours.md](floods-and-neighbours.md).

**The mark was changed once.** `met` first also required that no attempt end unknown. But the benchmark's clients give up after 3 s,
so a retry sent just before then is counted as unknown however fast the cluster is: 2,400 and 7,100 were in the first two runs above.
The count is still on the last line. Telling those from attempts that were left waiting needs the age of each, which the generator does not keep.
An independent check found that too loose, and the first mark is back: see [replaced-tests-early.md](replaced-tests-early.md#the-benchmarks).
Under it, at least those two runs are misses.

## A surge that lasts

Offered three times its saturation for 20 s, `c45a34cd` settled a sixth of what it can. The nodes' own timers showed where requests waited. With 64 kernels on
two threads a node (a debug build on a crowded machine), a saved batch waited 535 ms for the leader's kernel and 496 more for a follower's, at every hop. Each kernel
finished each batch, so none counted as behind, and each took 320 more requests. Doors then sent 1,500,000 copies, streams sent 207,000 probes, and 130 leaders gave way to followers that were as busy.

| Change | Where |
|---|---|
| A batch takes only as many requests as the last one says can be run in 150 ms | `replica/leader/credits.rs` |
| A request is refused if it would wait over 400 ms at the queue's pace. This replaces two limits on the queue's age | `replica/serve.rs` |
| A call to a leader on the door's own node is not sent again on silence | `door.rs` |
| A call is not logged after its door's deadline, as already held for commands. **Removed again: see below** | `date.rs` |
| A busy leader waits longer before it probes a stream | `replica/streams.rs` |
| A leader does not give way to followers whose kernels it waits for | `replica/leader/succession.rs` |

They were measured only together: quick builds on a quiet machine of 32 cores, one run each unless three figures are given. The later build also had unrelated changes.

| | `c45a34cd` | With the changes |
|---|---|---|
| `saturate-wide --seconds 8`, thousands a second | 76, 91, 88 | 101, 85, 84 |
| Three nodes on six cores, uniform, clients that give up after 5 s: share of saturation in the surge's last 10 s | 16% | 64% |
| The same: copies from doors; leaders that gave way | 1,722,343; 173 | 90,642; 2 |
| `small-overload`: share of saturation | 15% | 21% |
| The same: p99 of a refusal; elections | 358 ms; 480 | 62 ms; 100 |
| The same, after the surge | Still collapsed 10 s later | About 90% of the usual rate after 2 s, but slow |
| `small-cold-start`: slow seconds; given up | 6; 0, at 18,513 a second | 8; 848, at 21,385 |

**What failed.** A target of 40 ms made batches so small that saturation fell from 9,200 to 5,000 a second on the crowded machine. With 150 ms it was 10,600.

Dropping calls at their deadline failed the simulator's story `suspended_leader`. The deadline was reckoned in the kernel's time, and a node that woke a minute behind
had a fresh call refused as late. That rule was removed with its test, after the figures above were taken. A second try should measure the wait on the leader's steady clock.

**What it costs.** A client that keeps a saturated cluster full now gets a few 429s: 323 in 8 s with 8,192 in flight, against none.

**The target of 90% is missed.** What is known of the causes:

- Refusing is still dear. Clients' retries made 5,200,000 attempts, and in a debug build the node's and the clients' threads took a third of the CPU. The Rust client also sends every third retry past the leader, where copies are still made.
- On small machines, a sixth of single attempts still got neither a result nor a 429 in a second. That was not profiled. A leader's credits know nothing of the other kernels that its requests need, and a node does not know when a client gives up.
- A leader with one replica on its machine still looks slower than its idle followers.
