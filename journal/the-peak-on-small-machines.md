# The peak on small machines

## The questions that one machine leaves open

[The rig](rig.md) counts a leader's packets, but its delay line pays for receiving them, its syncs are free, and a node's threads never run side by side. So it cannot say:

1. What the p99 is on real machines of two cores, at the peak's load for each and at three times that.
2. Which design for saving packets is best there, where each packet costs the machine's own CPU.

The smallest cluster that answers both is the rehearsal: 8 kernels of five replicas on 40 machines, and two generators.

The first rehearsal left a third, for a second one of the same size: do leaders now leave the machines whose hosts take their time, and does the p99 then meet its target, also through faults? No host takes time from one node of the rig.

The second left these, again for 40 machines. The rig has no host that takes time, and no real cost of waking a sleeping CPU.

4. Which of the designs for fewer hops shortens the tail there, each by itself?
5. With the winners, is the first row met, also when the machine that fails is known to lead, and beside a flood and relays?

Only if it is met does the full cluster follow. One more question needs about eight machines of eight cores, which is twice what one machine has:

6. How few of those hold the whole peak through the loss of one?

## The first rehearsal

At `9e75bb10`, in single runs of 10 to 25 s. [The designs for packets](packets.md#on-40-machines) have their own table. The first deploy took 2.8 s, and there was no election.

**Load does not make the tail.** At 400 requests a second the p99 was already 44 ms, against 45 to 53 at 18,750. We had guessed that fewer packets would bring it under 35. They only saved CPU.
A bare UDP round trip had a p99 of 3 to 5 ms between good machines, and 11 to 18 where hosts took 0.5 to 0.9 of the two cores. A settlement makes several in a row, so what is left to cut is the number of hops.

In a closed loop it saturated at 65,000 settlements a second, but fell from 94,000 to 43,000 within the run, and about 5,000 requests were given up. [One kernel sets such a loop's pace](after-a-surge.md#a-closed-loop-that-sinks).

## The second rehearsal

[Its figures](earlier-figures.md#forty-small-machines-at-6923373c) miss the first row, so the full cluster was not tried. The first deploy took 2.7 s.

### Leads that flee from stolen time

`444cf67b` had a leader give way to a follower whose host took much less of its time, and put the worst followers on standby. It lost. In under nine minutes, leaders stepped down 114 times, 70 of them as too slow, and the p99 was no better.
It seems that stolen time moves between machines within seconds, and that a machine loses more once it leads, since it then asks for more. The rule was removed, and later came back [with a longer memory](hops.md#what-was-built).
Stolen time still counts as contention, which slows the beat.

### Faults, and the history

At the peak's rate, one machine lost power and another was cut off, for 10 s each. The p99 stayed at 46 ms, five of 60 seconds were over 50, and nothing was given up.
That does **not** show a leader's failure. The two were chosen as preferred leaders, but leads had wandered, and the longest silence of a kernel was 63 ms, so they were probably followers. Ask who leads just before the fault.

The history of all runs, 886,801 batches in 1.28 GB, was exported in 28 s and replayed in 50 s. Every hash and state root matched, and so did 5,757,655 messages between kernels. Signatures were not checked.

## Three more rehearsals

[Their figures](earlier-figures.md#forty-small-machines) meet 35 ms, and miss 50 ms in every second. [The changes between them](hops.md#the-slow-seconds) each removed a cause of the slow seconds before.
They were built before they were merged: A is `c8e9627b` with its switches off, B has what `2355bde3` adds, and C is `950a574c` with what `e56a5d95` adds. No build ran the 180 s twice.
The first deploys took 2.0, 2.8 and 3.7 s.

- **The generators matter.** They now have four cores. A had two generators, and B and C four. A's very first run, of 60 s, had a p99 of 41 ms: 27 at one generator, and 53 at the other, whose own host took up to 2.4 of its cores.
  That machine was replaced. A's 180 s then opened a new market on a cluster that had already traded, while B and C began on new clusters.
- **Faults now hit leaders,** which `bench/fleet leaders` named just before. A kernel was silent for at most 389 ms, and the p99 of that one second was 590 to 870 ms.
  The two machines that were lost together were both meant to lead, but one had just handed over. Two of 40 are the share that 16 are of 320, but they cannot show two lost in one group.
- **B's whole history,** 919,163 batches in 1.6 GB with the faults, was exported in 31 s and replayed in 53 s. Every hash and state root matched, and so did 6,751,220 messages between kernels. The generators found the books exact. Signatures were not checked.
- **Saturation** is a closed loop of 16,384. One leader fills up first, and its refused requests then hold the loop's places while they back off, so the p99 is 4 s. A settled 150,000 a second for its first five seconds. C sank from 122,000 to 90,000 in 30 s, which is not explained.

## Machines of eight cores

[Eight of them](../docs/performance.md#sizing) carry the rate through the loss of one, but even twelve miss 50 ms. The nodes' own threads took about 30 of 64 cores, so CPU is not the limit.
Hosts took up to 2.9 cores from a machine, and about one from a generator. Here every machine leads, and a group of three has no spare, so there is less to flee to. That is the likely cause, and it was not isolated.
The next design would keep all leads off the worst machine, by a decision for the node and not for each kernel.

## How the bottleneck moved

1. On `c45a34cd`, its own remedies for load made it collapse.
2. Then it was [the leaders' packets](packets.md#how-the-bottleneck-moved). Cutting them saved CPU, and left the tail.
3. Then it was [what a trade waits for](hops.md): the slower of two followers, fences, and leaders on busy hosts.
4. Now it is the second or so in which a lead has not yet left such a host. For throughput it is one leader's two cores, of which the kernel has under a third.

## Not tried

320 machines, and so the loss of 16 at once and a relay through 12 kernels on small machines.

## The peak on one large machine

It [is not held](figures-up-to-format-7.md#one-large-machine). A settlement took 214 µs there, so the peak needs the whole machine, and it was [profiled only later](the-peak-on-one-machine.md). The p99 was 119 ms in the first 10 s, and about 30 s from then until 180 s.
