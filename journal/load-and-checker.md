# The load generator and its checker

## The problem

Every figure that this project reports comes from `tidewater load`, and so does most of the evidence that a cluster gave
no wrong answer. It has to offer 150,000 requests a second from a few cores, time them without flattering the cluster,
and check each answer while thousands are in flight in an order that it cannot see.

## Checking answers whose order is unknown

| Option | Finds | Costs | |
|---|---|---|---|
| Only conservation at the end | Money made or lost | Nothing | Reasoned about. A trade that is lost, doubled, or refused and then applied conserves money perfectly |
| A linearizability search over the record | Everything, for one object | Exponential in what overlaps, and the largest firm has over a thousand legs in flight | Reasoned about. It suits short, narrow histories |
| Bounds from totals that only grow | Whatever no order could explain, taking each account alone | A few counters for each account | **Built** |

Each account (one firm's cash, or its shares in one symbol) keeps three totals for each direction: offered, settled and
withdrawn. A snapshot before a request is sent and another after it is answered bound all that can have happened between
them. With nothing overlapping, the bounds meet. So the final books need no code of their own: they are the same reads
and the same checks, made when nothing is in flight.

The same totals judge outcomes. A rejection is wrong unless one side can have been short, counting the holds of other
trades that were later rejected. A settlement is wrong if more has left an account than can ever have been in it.
Ninety-six firms in a hundred own more than a run can spend, so for them any rejection is wrong. The other four start
with a trade or two's worth, which makes about 1% of trades end rejected.

What it cannot see: a read that is stale by less than what overlaps it, which on the largest firm is a lot; an amount
inside its bounds that no subset of the trades adds up to; a firm that shows a trade's cash without its shares. Batch
numbers narrow the first, since a read may not name a batch older than any answer that came before it was sent.

The checker is tested against a stand-in for a cluster that tells one lie, once, in thousands of requests. There are
fourteen lies, among them one cent skimmed, one hold left, and a refusal of something that was saved. Each must fail
the run, and for the right reason.

## Several generators

A copy trades only its own share of the contracts, so it checks those exactly. Firms are common to all copies.

| Option | |
|---|---|
| Give each copy its own firms | Reasoned about. Eight copies would turn one hot firm into eight warm ones, which is another workload |
| Copies connect to each other, or write files that a last step merges | Reasoned about. It needs addresses or a step that can be forgotten |
| Fix each contract's price, and derive the firms from all summaries | Reasoned about. Every copy would read up to 2,000,000 summaries |
| Publish a linear fingerprint through the cluster | **Built** |

Each copy sums its changes to every account, times a random weight, modulo 2^61 - 1, in 512 groups of firms. It opens a
firm whose holdings are those sums. That is both the barrier and the message. The sums of all copies must equal the same
sums over the balances that are read back. The price is that with several copies a firm's balance is checked only at the
close, and a finding names a group of firms instead of one.

## Timing

A wait runs from when the request was due, and belongs to that second. A request that is given up enters with what it
had waited, so giving up cannot improve a percentile. The schedule has a thread of its own that sleeps with the system's
timer, since Tokio's rounds up to a millisecond, about as long as a settlement takes. It sleeps at least 150 us, which is
in every wait that is reported at a high rate, and buys writes that carry ten or more requests.

Reads of balances fall evenly on firms, not by the skew. The largest firm holds 2,000 symbols, and reading it 1,200 times
a second would have made this a benchmark of one range scan. This was reasoned, not measured.

## Cost

Each sending thread has its own runtime and its own `/v1/batch` stream to each node. Requests append to the stream's
buffer, and the connection takes all that has gathered whenever it can write. No request has a task or a timer of its
own: one 100 ms tick for each stream expires them. HTTP/2 with a request for each call was not built. It would pay for
headers and a stream's state on every call, at both ends.

Single runs, with every answer checked, on a 32-core machine that had twice that many threads of other work:

| Against | Market | Due | Answered | Generator's CPU |
|---|---|---|---|---|
| The stand-in, one sending thread | 300 firms, 3,000 contracts | saturating | 139,000 a second | 0.70 cores: 5 us a request |
| The stand-in, four | the same | 150,000 a second | 143,000 a second, the rest just after | 1.65 cores: 11 us, in smaller bursts |
| The stand-in, four | 30,000 firms, 200,000 contracts | 150,000 a second | 87,000 a second: the stand-in has one lock | 1.4 cores |
| A cluster that was swamped | 30,000 firms, 2,000,000 contracts | 150,000 a second | 19,000 a second, with 1.8 million refusals to retry | 3.1 cores |

Nothing that we have yet answers 150,000 a second on the full market, so the generator has not been seen to keep that pace
there. The 2,000,000 contracts opened in 4.4 s on eight nodes with one replica of each kernel.

## What went wrong

- With every connection down and a timeout too short for any pause, a send failed without ever waiting. The saturating
  loop then spun on its thread, and the task that would have reconnected never ran. A test that should have taken a second
  took its whole five minutes, and passed. The client now yields before it gives up.
- `longest_gap_ms` was meant to measure failover, and mostly cannot. In an open loop, trades on healthy kernels keep being
  answered while others wait, so it sees only an outage that stops them all. `max_ms` is the figure that cannot hide one.

## Funding, and busy firms that change

Exact funding needs every copy to know what all of them will spend. So all copies draw one schedule, and each sends the orders on its own
contracts. For a minute at 150,000 requests a second, working out the funds takes a copy about two seconds before it opens the market.

Thin funding could have been a fixed fraction of each asset's swing. But the fraction that rejects 3% of trades depends on the run, so the
generator searches for it. With 30,000 firms and clearing skew, in the generator's own books:

| Contracts | Requests a second | Seconds | Fraction | Rejected in the first half of the run |
|---|---|---|---|---|
| 2,000,000 | 150,000 | 63 | 0.67 | 1.0% |
| 2,000,000 | 40,000 | 63 | 0.79 | 1.5% |
| 500,000 | 30,000 | 23 | 0.94 | 2.2% |

A contract's firms are fixed. Among 2,000,000 contracts drawn evenly, a firm has about 130, and two given firms almost never share one. Picking among
those could not give the shape of clearing, so `--skew moving` gives each set of busy firms a range of contracts of its own.
