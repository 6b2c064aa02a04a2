# Handing out rights, and whether to split at all

A third of Tidewater's trades touch its largest firm, which was one thread. A split firm has a branch on every kernel, and a branch can decide
a trade only with the rights that it holds. This entry compares ways to give it those.

Every run had 20 separate machines of 8 cores, 64 kernels of five replicas, TLS and tokens, 2,000,000 contracts and six generators, with default
flags unless noted. Each figure is one run, and every answer was checked. There were four such clusters, A to D, whose speed
[differed by a factor of two](earlier-figures.md#split-firms), so compare only within one. [The summaries](../bench/results/split-firms.jsonl) have every run.

## Three ways, on cluster A

| Clearing skew, plenty of funds | At 150,000 a second: p50, p99, first second's p99 | At 300,000 a second |
|---|---|---|
| No splitting, but five deliveries and contracts beside their firms | 23, 59 and 344 ms | Not run |
| Split, with rights only when a branch lacks them (`9e9407c`) | 9, 29 and 41 ms | 192,000 settled a second, and over a million requests timed out |
| **Split, with half of every asset handed out at once** | 8, 30 and 131 ms | 268,000 settled, which is all, at a p99 of 63 ms |

We chose the last. A large firm has 2,000 symbols and 64 branches, so on demand its home answers 128,000 first sales, and at twice the peak it
never caught up. The price is one slow second at each split, probably while every replica writes 2,000 rows. They now go out [in pages](#handing-out-in-pages).

Two guesses were wrong. We expected no splitting to time out, as it had in a trial on slower machines, but here it held the peak. And we expected
bulk to win at the peak too, where on demand was as good and had the better first second.

## Handing out in pages

The second in which large firms split had a p99 of 120 to 260 ms, against the usual 30. We split one firm of 2,000 symbols over 64 kernels in
the kernel's test cluster, and timed a replay of each crank. A batch's budget is 8 million fuel. The times are the best of three, in a test build on a busy
machine, and the same crank's varied by half between runs, so trust the fuel.

| Fuel, and time | All at once | 50 assets every 25 ms |
|---|---|---|
| The home's longest crank | 38.0 million, 9.3 ms | 7.4 million, 1.5 ms |
| Its later cranks | None | 40, of at most 1.3 million, 0.2 ms |
| A branch's longest crank | 9.3 million, 2.0 ms | 0.33 million, 0.1 ms |
| A branch in all | 9.3 million | 13.0 million |

So five firms that split together took six batches' worth of fuel from every replica of every kernel at the same moment. Pages spread that over a second, for
about half as much fuel again. These cranks are short beside 120 ms, but they were the cause: on 20 separate machines that second's p99 went from 144 ms to 55, where the usual one had 38.

The first crank still reads every account, since the room that branches begin with is safe only then, and it still marks the assets that stay at the home.
A later page is only a gift of rights to spend, like a grant, so nothing waits for it and no answer depends on it. It skips an asset that is recalled,
and a merge or a recovery ends the pages. Until its page comes a branch asks the home, which had all of that work before it split.

| Not chosen, and not measured | Why |
|---|---|
| Mark scarce assets in pages too | An open branch may have gained rights to one, so each would need a recall and 64 answers. A firm that is short of everything therefore still writes all its rows at once |
| Give room in pages too, and read nothing at first | An asset that the actor does not own yet has no page, so each branch would have to ask for it |
| No row for an asset until a branch uses it | The branch would need the shares in one large row, or one share for all assets, whose amounts differ |
| The most used assets first | The home keeps no count for each asset. A branch gets those by asking, at its first change |

A merge was left as it is. Its longest cranks take 16 million fuel at the home and 15 million at a branch, 2 to 3 ms each, but only one branch closes
at a time and the next waits for a round trip. The home's kernel spends 1.06 billion fuel on the whole merge.

## When funds are thin

With `--funding thin` every symbol of a large firm is nearly gone, so all its trades end at its home, as if it were whole.

| At 150,000 a second | p99 | What happened |
|---|---|---|
| First version, on A | 482 ms | Seven slow seconds, and then about 75 ms |
| The same with `--batch-fuel 24000000 --batches-in-flight 8`, on A | Timeout | The home fell behind in the first second and never recovered. Nothing was refused |
| After the three changes below (`35402fd`), on B | 190 ms | It held the rate, and nothing was given up |

By our reckoning the home had 128,000 answers to recalls to work through, while each change that waited for one woke every few milliseconds.

1. An asset whose share would not pay for one recent change stays at the home from the start, so it needs no recall.
2. A change that waits looks again after 8 ms and then after half of its wait so far. It was 2 ms and a quarter.
3. A request that looks for a branch is refused while the backlog for its home is over the limit.

At 60,000 a second with the same seed, on B, 3.07% of trades were rejected with splitting and 3.09% without. The p99 was 93 ms against 58, since a leg
that a branch passes on takes more commits than one sent to the home directly. So splitting costs a firm that is short of everything. Giving each scarce
asset to one branch, instead of to the home, would spread that work. It was not built.

## When the busy firms change

With `--skew moving` a firm splits by itself, but its *contracts* were placed beside it and cannot move. The busiest firm's kernel then
runs a sixth of all settlements: `crank top` showed 1.4 billion fuel a second there, 40% of it in the contracts and 32% in that firm's own branch.
Whether one thread keeps up with that depends on the machine.

| Attempt | Cluster | p99 | Worst second |
|---|---|---|---|
| As it is | A | 77 ms; two changes of seven took over 2 s to get back to the usual | 144 ms |
| Larger batches, and more in flight | A | 91 ms | 172 ms |
| No couriers | A | 56 ms | 125 ms |
| As it is | B | 840 ms, and 3,857 in another run | 4.0 s and 4.8 s |
| Both of those flags | B | 437 ms | 4.4 s |
| As it is | C | 4,093 ms | 4.7 s |
| A trade between two split firms goes to a random branch (`623980f`) | C | 3,164 ms | 4.6 s |
| As it is | E | 2,701 ms | 4.5 s |
| Rights in pages, the [beat](the-beat.md), 12 batches in flight and no couriers (`389672d`) | F | 1,044 ms; three changes of six were absorbed within a second | 4.2 s |

The random branch should move over half of that kernel's fuel away, yet the kernel still fell behind. So fuel is not all of its cost: we suspect its packets to 63 other
kernels, and admission, but did not profile them. It would also make trades wait for a kernel that is down and holds nothing that they need, so it was removed.
On E the threads that run kernels spent 63 µs on a settlement on each replica, on average over all kernels. The busiest one has 22,000 settlements a second, so one thread is
not enough unless each takes under 45 µs. That is the cause. A profile of the kernel alone is flat, with a quarter of the time in the guest. What is left is cheaper deliveries and packets, or moving a hot vat of contracts.

## Choices that were reasoned about, not measured

- **Rights are recorded as holds are.** An account is three numbers that add up across parts. So a merge is an addition, and a hold may end at another part than took it.
- **A refusal waits for no hold.** Two firms' recalls could otherwise wait for each other's holds for ever. A hold on a recalled asset ends at the home instead.
- **A branch goes second.** It is near wherever the first firm is, and holds nothing while a message travels.
- **The library's own writes are not effects.** Otherwise a refusal that followed a recall would leave its handler `stalled`.
- **A change waits by sleeping.** The runtime has no signal that one delivery can give to another's task.
