# Testing on real processes

## The problem

The simulator never runs a socket, a signal or the server's threads. The tests in `crates/cli/tests/cluster` do, and they
must mean the same on 32 idle cores as on two busy ones, and never leave a node behind.

## No clocks in the assertions

Traffic in these tests keeps 200 requests in flight instead of a set rate. A rate that a large machine hardly notices
buries a small one, while a fixed number in flight is caught by every fault on both. "Trading goes on" means that ten
times that many settle: were one kernel stuck, all 200 would soon be waiting for it. The only sleep is the two seconds
that the promise about a lost majority itself names. Every wait has one limit, three minutes, which only detects a hang.

With all processes confined to two cores, the test with 2,000,000 contracts took 107 s, and the other 28 took 271 s.

## Leaving nothing behind

| Option | |
|---|---|
| Kill the children in `Drop` | Reasoned about. It does not run when a hung test is killed |
| A parent-death signal | Reasoned about. It follows the *thread* that forked, and needs `unsafe` in the harness |
| One process group, and a shell that kills it when a pipe closes | **Built.** The system closes the pipe however we end |

## Can they fail?

With the kernel changed to accept repeated stream messages, 7 of the 13 tests about crashes, lost majorities and streams
failed, in one run: a firm counted 10,064 notices of 10,001, and Tidewater's checker rejected every run with traffic.

The wrong guess was about which tests would. The two that kill a sender's leader with 8,000 messages certainly
unacknowledged both passed. A new leader asks where the receiver stands, and the question goes through the receiver's log
behind the old leader's packets, so in those two no repeat reached the kernel. They guard the takeover, not the dropping of
repeats. A third test now has the network keep a dead leader's packets for later: see [replaced-tests-early.md](replaced-tests-early.md).

Two first drafts were wrong:

- The test of a clean shutdown set a long election timeout, and took a new leader as proof of a handover. But peers also
  elect one as soon as a connection closes. It now requires that the node stopped leading before it exited.
- The test of `min_batch` left a follower alone just after a settlement, and demanded an answer. It got 503. The test had
  not waited for that follower to reach the batch, and acks add later batches, which a lone replica cannot get attested.
  Either is a right reason to refuse. It now uses a call that sends nothing, and waits until the follower has its hash.

## One failure that is not explained

`a_principal_has_only_so_many_bytes_of_answers_unread` once waited in vain for an answer to be withheld, on `950a574c` at a load of about 400 on 32 cores. Probably its reads were refused for load, so that too few large answers piled up. It was not changed.
