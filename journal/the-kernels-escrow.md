# The escrow in the kernel

**Problem.** The escrow was written twice, in Rust and in TypeScript, and the kernel read its rows by hand. A hold was a row with a name,
found again by a scan. A split fed the overload that it was meant to end: its probe and its pages queued behind thousands of senders, every
scarce asset was recalled from every kernel, and changes that waited polled. [Handing out rights](handing-out-rights.md) has the design before.

**Roofline.** A settlement changes six accounts and three statuses. That is nine reads and nine writes of at most 82 bytes, or some 3,000 instructions in a table of their own.
A change that waits needs one crank to begin and one to end, and a scarce asset one message to the home and one back.

**Method.** Instructions are callgrind's, for 3,000 settlements of `bench-kernel small`. Clusters ran on eight cores of a machine that was overloaded
by other work, with the quick build and one run each. So trust what differs by a factor, and nothing finer.

## What moved

| | Before | Now |
|---|---|---|
| The protocol | In two SDKs, run as a guest | `kernel/src/escrow`, which imports nothing else of the kernel |
| A change | A host call for each row, and several to mark it | One ask |
| An account | CBOR with names | 25 bytes, or 61 with its loans, overwritten in place |
| A hold | A row, a name and a scan | Part of its task. A row only if the task ends first |
| A message between parts | A guest's crank, which could fail and be held back | A crank with no guest |
| A wait | A sleep and a new try, after 8 ms to 1 s | A call that the kernel ends |

Accounts stayed rows of their actor. A table of their own might save about 12,000 instructions a settlement, but would need its own rollback,
checksums, checkpoints, scrub and traces. Messages between parts stayed calls and one-way messages, so that undo and forced recovery treat them as before.

A settlement of `small` went from 173,500 instructions to 109,800, and from 153,877 fuel to 84,240. The SDK's plain codec came in the same span, and the two were
not measured apart. The escrow's asks are now 22,800 of those instructions, of which the rows take about 15,000.

## The rules for splitting

| Rule | What it replaces |
|---|---|
| The home records which branches have borrowed each asset, in 64 bits | A recall to every kernel, and a row on each for every scarce asset |
| An actor with over 32 assets opens its branches with the assets of the change that made it hot | Pages of all assets by a timer |
| A lane whose first message is between parts goes first within its vat | A turn among thousands of lanes |
| A ping on each idle stream, and a look at the acknowledgements | A probe that queued at both ends |
| A crank counts as one more change for each 500,000 fuel. With 500 messages waiting, 32 changes are enough | A count of changes alone |
| A busy home refuses a request at a branch only while 16 changes of that branch wait for it | Always |
| A branch asks for an asset once, and again after 100 ms to 1.6 s | A grant for each of a burst of changes |

Waiters are listed by asset and size, and every write of an account at the home wakes as many as its rights suffice for. So a change
goes on as soon as enough has come back, even while another borrower is down.

## How much to lend ahead

A question to the home costs about 100,000 instructions over both ends: two more cranks, an image, three messages and their CBOR. A row that is lent to all
branches at once costs about 4,000 at each. These two are estimates from a profile of `bench-kernel node`.

| Design | Commit | |
|---|---|---|
| Only what a branch asks for | "Make the escrow the kernel's" | Tidewater's large firms have 128,000 pairs of symbol and branch, so nearly every early leg goes to the home |
| A busy home adds the next 15 assets for that branch | "Lend a busy home's branch the next few assets" | The home writes a row for each pair, just when it is busiest |
| **A page of 32 assets to all branches, each time that they have spent about its price on asking** | "Lend a page of assets to all branches" | The home writes one row for 64 pairs. An actor that uses few assets, or only scarce ones, never sends a page |

On `saturate-wide` with 200,000 contracts the first design settled 33,300 a second at 174 µs, and the second 38,000 at 154. Both were still speeding up after eight seconds.
The third has not been timed. It was chosen by the estimates above, by which 64 branches have everything after about 2,000 questions. It collapsed at a slow home, and [one table](shares-in-one-table.md) has replaced it.

## The workloads of load

These ran with the first of the three designs.

| Workload | `c45a34cd` | Now | Target |
|---|---|---|---|
| `small-costly-actor` | Never split | Split after 0.26 s | Met |
| `small-cold-start`, 24 nodes | | Usual from the first second, and nothing given up. The seventh second had 2.8 times usual | Missed by that second, whose cause was not found |
| `small-cold-stall` | | Usual 3 s after the pause, and 2,713 given up | Missed. Clients give up 1 s after the pause, and its backlog takes at least 1.7 s at saturation |
| `paced-moving`, 64 kernels, 16,000 a second | | p99 142 ms, against 135 with no change. Worst second 270 | |
| `small-moving` | | Up to 11.8 times usual, for two seconds after a change | Missed |
| `paced-thin`, likewise | 7,826 a second, p99 23 s | All of the load, p99 389 ms. A run on a busy disk had 4.5 s in its first second | |
| `small-thin` | | All answered, and 0.17 points more rejected than unsplit. Up to 13.7 times usual | The rate is met, and the wait is missed |

In both small misses the legs that go to a home are the likely cause, but no node was profiled. Each costs about as much as a whole local settlement, and about a tenth
of that is CBOR. A fixed layout for `Change` and its reply is the next step. After that, a scarce asset could be lent whole to one branch.

## Wrong guesses

- **That no branch needs room for assets that it has not borrowed.** That is the simplest protocol, and two fault tests refused it: a branch could not take in a new asset
  while its home was down. An actor with at most 32 assets keeps that room, and pays for it with one recall from every kernel for each asset.
- Putting that room back left a branch with room for an asset that the home had withheld. The model found it in three steps.
- That it does not matter which crank a wake comes from. A trace then lost the rest of its request, and four of 300 seeds of the simulator found that.
- That a settlement could not split a firm in a test of floods. Backlog does, and rightly: its trades then pass the flood.
