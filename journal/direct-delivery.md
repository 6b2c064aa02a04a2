# A shorter path for a delivery

**Problem.** About half of a settlement's instructions were the kernel's own, and most of its cache misses. Every message went through the
run queue, every wait wrote an image and restored it, and every task was counted in four tables, although three settlements in four begin
and end within one batch of one kernel.

**Roofline.** The same keys, rows and hash with no guest take 5,300 instructions. A standalone kernel that left out most features took 20,100.

**Method.** Instructions are callgrind's inside `Kernel::run`, for 2,700 settlements of `bench-kernel` in the release profile. The machine was
overloaded throughout, and times taken side by side differed by a tenth. So times are of rivals that shared one core at the same moment.

## What each step gained

All rows ran the same module, from before the escrow moved and the SDK's codec changed.

| Up to and including | `small` | `streams`, nine deliveries |
|---|---|---|
| Before | 211,400 | not taken |
| Direct delivery, accounts only when much is held, the journal, overwriting in place | 195,200 | 308,200 |
| Live tasks with the sandbox's changes for them, and fixed headers | 173,500 | 303,200 |

Within a row the steps were not built one by one. These are the functions that each removed or shrank:

| Step | Instructions a settlement |
|---|---|
| Direct delivery: the run queue in `small` | 6,700 to 1,900 |
| Accounts only when much is held: their tables | 8,100 to 1,200 |
| The journal and overwriting in place: rows and their commit | 28,400 to 27,200 |
| Live tasks: images, marks and reset in `small` | 21,600 to 6,000 |
| Fixed headers: all encoding and decoding, with nine deliveries | 29,500 to 20,200 |

## Against c45a34cd

This includes the kernel's escrow, the SDK's codec and the sandbox's changes. Both builds ran at the same time on cores of their own, in two pairs, with 200,000 contracts.
**The aims were a fifth for `node`, and a third for nine deliveries and for a hot actor. All three are missed.**

| us a settlement | c45a34cd | Now | Share |
|---|---|---|---|
| `small` | 37.8, 39.0 | 15.7, 15.8 | 0.41 |
| `node`, 1,000,000 settlements | 49.7, 53.8 | 22.8, 24.1 | 0.45 |
| `node`, 100,000 | 65.6, 73.1 | 33.1, 41.9 | 0.54 |
| `node`, 100,000 of nine deliveries | 80.0, 89.7 | 51.7, 51.9 | 0.61 |
| `flood`, us a notice | 4.97, 5.02 | 2.54, 2.73 | 0.53 |

`small` takes 102,500 instructions, against 266,000. At 110,000, shortly before, the guest had 30,000 of them, the sandbox and the escrow about 10,000 each, and the rest of the kernel about 60,000.
So the kernel's own share is the largest, and a fifth needs it to fall to about a third. This work took things off the old path. It did not replace the path, which is what that would take.

Some things became larger. An idle contract takes 177 B of memory, where 160 were recorded; the same measure of c45a34cd was spoilt by memory that its compiler had freed.
A kept key takes 52 B of memory against 44. The compressed logs of `sizes` take 53.5 B a settlement against 50.1 over 400,000 settlements, and 132 against 88 over the first 50,000,
while branches ask for their rights. Fixed headers add about 20 bytes to a letter before compression. Their share of that was not measured by itself.

## Direct delivery

An earlier trial ran the callee inside the caller's crank. It skipped the commit path, and once answered `failed` with an effect left. Here each
delivery is still a crank with its own commit, and only the queue is skipped. That also orders a batch depth first, without which a live instance
would be cold again before its reply came.

**A wrong first rule** was to deliver whenever the lane is empty, and charge the turn. Then a thousand callers each spend their own turn on one costly actor.
That actor never has a backlog, so nothing pushes back and nothing splits it, and a neighbour waits for a thousand costly cranks instead of one. So the
receiver must be idle, and one costly direct delivery ends them for the batch. This was found by reasoning, and a test now holds the rule.

## Live tasks

A task stays in the table while it is live, and lacks only its image. Keeping it outside would save a few hundred instructions, but isolation, the escrow and
recovery all look tasks up. A run that may be taken back and tried again needs the image that it began from. So a task is saved before it resumes if an alarm wakes it, or if
its kernel has an app with migrations or with maps that an older version lacks. Such kernels gain nothing from live tasks.

## Accounts

No limit on a request or a principal is below 16 MiB. So while a kernel holds less in all, nothing asks who holds what. The table is worked out from the
tasks when it is first wanted, and is exact whenever it is read. It therefore cannot matter whether a replica was restored.

## What did not help

Each was switched off at run time, in `node` with nine deliveries: eight variants on one core, three times.

| Without | Share of the time with it |
|---|---|
| Fetching busy pages, the kernel's own fields, the transcript's room, or all streams | 0.99 to 1.01 each |
| Fetching a whole page when it is looked up | 0.96 to 1.01 |
| Sampling heat | 0.93 to 0.98, in a run so short that most cranks are samples |

Two changes were committed and removed again. Sampling heat at an even rate from the start of a period missed a busy vat's count by a tenth, which a test forbids. Remembering
the last 32 actors' pages instead of one saved 150 instructions in 110,000, and no time. Fetching all of the kernel's own 9 KiB, and the parcels that a packet will push out, gave about 0.98 together and stayed.

- **I expected too much fetching to be a cost.** It is not, and under this much contention it was no gain either.
- **Noting a write once gained almost nothing.** Its cost is in finding the row, and not in the journal.
- **A fixed header gained far less than its few loads suggest.** Reading a letter still takes 300 to 400 instructions, of which about half put together and move the 288 bytes of its decoded form.
- **Types and methods are still found by name.** That is 450 instructions a delivery. A manifest is now shared by all kernels of a process, so that those names are in the cache.
  Numbers would have to be the same on kernels that run different releases.

## What is left

The profile is flat. A write takes about 650 instructions, a pass through the run queue 1,000, and taking in a remote message 2,300. The next steps would be to
read a letter's fields where they lie instead of decoding it, to keep a handle on the crank's page, and to keep a stream's recent parcels in one ring.

## Records and keys

An actor's name in memory now holds its whole vat, which adds six bytes to an actor, because the thread that seals knows no manifest. A key records 32 bits: its slot, its slice and ten more bits of its vat.
Each page of keys records its newest UUIDv7. Task and timer numbers still come from one count for each kernel, so a vat that moves must take new ones, or its records must be keyed by vat. The numbers of a branch's timers also still depend on the number of kernels.
