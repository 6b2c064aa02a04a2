# One feed for an app, and sinks

**Problem.** To get all trades out, a company had to follow each of 30,000 firms' feeds, and then had each trade twice. `account/*` was taken for an actor's name, and gave nothing.

## The wide feed

The indexes already hold every event, and the merge already orders all kernels. So a wide feed is a reader whose audience is everyone, with no new storage, cursor or message.

| Choice | Instead of | Why |
|---|---|---|
| `*` in the path of a feed | A new route | All five clients have it at once, and scopes spell it so. An actor named `*` loses its own feed |
| Only for auditors and admins | Asking each actor's `authorize_feed` | That is a read for each of 2,000,000 actors. An auditor has the history anyway |
| `TYPE/*` has what the type emits *and* is sent | The union of the type's feeds | Tidewater's contracts only address firms, so `contract/*` would again have been silent |
| A reader of its own | The node's hub | The hub would have to read everything for as long as one sink runs |

Runs on disk are sorted by recipient, so each page of a wide feed unpacks a whole run. Its pages are therefore eight times as large as those of one actor's feed.

## Postgres

A batch and its cursor are one transaction, and the cursor moves by compare-and-set. That one rule covers a crash of either side, a commit whose answer is lost, a database that goes back in time, and two sinks at once.
A retracted row moves to a second table. A flag would have made the plainest `sum` wrong. `data` is `json`, since `jsonb` refuses `\u0000`. **That was a wrong guess:** `json` stores it, and then refuses to read any member. So it is replaced.

| Problem | Chosen | Not chosen |
|---|---|---|
| Which cluster a destination is for | The first cluster that had the history, which restores pass on | The cluster's id changes at a restore. The list of ended predecessors forgets a grandparent. An id in every cursor would change what all readers store |
| A writer that is silent in a COPY | The next sink ends its session | Taking the lock last does not help, since the next COPY waits on the primary key. An `insert` from arrays needs no such step, but gives up COPY |
| Many retractions | One prepared statement, pipelined | One statement for all must pair equal events with equal retractions, preferring the same request |
| The size of a batch | Begin small, and shrink only after a failure | Aiming at a time would shrink batches to one event under a slow trigger for each statement |

None of the alternatives was measured.

## Kafka

| Client | For | Against |
|---|---|---|
| `rskafka` | Pure Rust | Its SASL library changes the features of `sha2`, so wasmtime is built anew. No idempotent producer. With no real broker here, nothing would have shown that it works with one |
| `rdkafka` | The usual one | Every build compiles librdkafka, and TLS links OpenSSL into a program that has no other C library to install |
| `kcat`, as a child | No dependency | It cannot key by cursor and partition by emitter, and confirms only by exiting |
| **librdkafka, opened at run time** | The usual one, with its TLS, SASL and ordering | About 200 lines with `unsafe`, and a package to install |

**A wrong guess: that the cursor is saved after Kafka confirms.** A sink that dies in between has sent events beyond its cursor. If a recovery then loses their batches, the feed sees a cursor that never reached them, and retracts nothing.
So a batch is first written to a file with its cursor, and sent from there. That costs four syncs a batch.

A record that timed out could let a later one overtake it, such as its own retraction. So records never time out.

Neither Debian nor conda-forge has a Kafka broker. The tests use librdkafka's mock cluster, which speaks the real protocol, but has no disk, TLS or SASL.

## Speed

One run, of the *debug* build, on a machine with a load of 70 on 32 cores. One node with 64 kernels had 511,000 settlements, which `crank sink '*/*' --once` then copied from its disk. Postgres 15 had its data in memory.

| CPU for an event | To Postgres | To the mock brokers |
|---|---|---|
| The node, with its idle work | 10.6 µs | Not taken |
| The sink, on three threads | 8.7 µs | 9.6 µs |
| Postgres, on one | 9.2 µs | |
| Events a second | 60,000 | 55,000 |

The peak is 135,000 settlements a second, which leaves each thread 7.4 µs. **That the sink keeps up is not shown.** It needs a release build on a quiet machine. If Postgres's one backend is then the limit, try first without the index on `kernel, batch`, which only retractions use.

This run's first attempt hung. A batch that was due waited in line for the channel, became full, and then queued behind its own wait. No test had filled a batch while the database was busy, and one now does.
