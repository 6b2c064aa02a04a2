# A leader's packets, whatever its peers

## The problem

On 320 machines of two cores, a leader of `63a54b7f` had 4,950 packets a second each way at the peak, and a follower 340. The leader's machine was at its ceiling of about 1.65 cores, of which our own threads had 0.5.
Every packet there passes through a tunnel on the machine's own cores, at about 220 µs for one out and one in.

[Carriers](packets.md#three-designs-for-streams) existed, and seldom ran. They began only above ten packets a batch, after a second of contention, and after a trial of each way.
Any late acknowledgement then sent a stream back to the direct way, and every change of way cost a resend. So they were off at the peak, and went off under overload, when they were needed.

## The roofline

At the peak a kernel gets 2,340 requests a second from eight clients, and 530 of its trades cross to one of 63 others. It serves as many for them. Each way, with a beat of 4 ms:

| A leader needs | Sent directly | At least | Why |
|---|---|---|---|
| For commits | 810 | 500 | One packet a batch to each of two followers. With all four it is 1,000 |
| For streams | 1,590, and about 800 bare acknowledgements of TCP's and of our own | 0 | `Call`, `Reply` and `Commit`. All can ride in the packets above |
| For clients | 1,350 | 0 | They can ride too |
| For one read of a split firm | 126, and their acknowledgements | 8 | Two steps, sent to four followers |

Only the first row does not grow with the load, the peers or the clients.

## Designs

| Design | A leader's packets each way, by arithmetic | |
|---|---|---|
| Direct, with `Commit` and acknowledgements held for a ride | 3,500 | Not built. Two kernels exchange a message only every 60 ms, so `Commit` would wait that long, and reads with it |
| Datagrams, with no bare ACKs | 3,750 | Not built. It needs its own encryption, a second port, and a way round proxies, and it still grows with the peers |
| TCP tuned so that ACKs ride | | Linux acknowledges the second small segment in a row as it is read, and no option of a socket changes that |
| Carriers that get a packet of their own at each release | About 3,000 | The design before. Two packets in a row also draw a bare ACK |
| **Carriers, with streams riding on batches and their acknowledgements** | 2,350 | Built, and kept |
| The same, and clients send to followers | 1,000 | Built, and lost below |

Each connection then has one packet each way in turn, which TCP acknowledges for nothing. A ride costs time: about half a beat on the way out, and half on the way in.

Three smaller changes make carriers stay on.

- **They begin by a budget of packets,** within the heartbeat in which it is passed.
- **The receiver puts packets back in order** for 50 ms after a change of way. A change then costs nothing, so a way needs no trial, unless it has lost something.
- **Followers are chosen by measurement:** by how old the leader's clock is that they echo, and by the time that their hosts take. A fifth of the followers lost over 14% of their time, and no majority hides a carrier's stall.

## On 320 machines

`520cdd7d` has all designs behind switches. Nodes and generators took each in turn for 3 s, by the wall clock, so that one run compared them on the same hosts. A cell is the median generator's p99 in the median of six seconds
at the peak, and of only one or two with uniform trades. Five designs that hardly differ at the peak gave 48 to 54 ms, so that is the noise. Packets are a leader's, each way.

| | The peak: p99 ms | Packets | Uniform: p99 ms | Packets | |
|---|---|---|---|---|---|
| No carriers | 52 | 4,868 | 157 | 7,914 | |
| Carriers, with the next batch cut when the last is answered | 54 | 2,712 | 90 | 3,444 | All rows below change one thing of this |
| **A fixed beat** | 49 | 2,786 | 81 | 3,358 | Kept. To wait for the answers should have saved the wait for a ride, and saved nothing |
| Clients send to followers | 61 | 2,325 | 101 | 3,614 | Deleted. Three seconds may be too short for its packets to settle, but it adds two rides to every trade |
| A beat of 6 ms | 58 | 2,484 | 98 | | Deleted |
| Steps of reads are not carried | 48 | 2,872 | 110 | 4,578 | They are carried |
| No beat for crowded streams | 52 | 2,818 | 119 | 3,867 | They have one |
| Leads ignore stolen time | 49 | 2,657 | 87 | | Too short to tell: leads were on good hosts already |

A follower had 390 packets without carriers, and 960 with them. The 64 machines with the most packets went from 1.18 to 0.97 cores, and the whole cluster from 230 to 263. **So carriers do not shorten the peak's p99. They buy room,** which shows with more load.
These are single runs, before (`63a54b7f`) and after. The second build also has [the changes to reads](#the-collapse-was-made-of-reads), and a cheaper kernel.

| Offered a second | Before | After |
|---|---|---|
| 150,000, the first second's p99 | 730 to 1,850 ms | 158 and 655 ms |
| 150,000, uniform | Fell to 3,000 settled a second | All, at a p99 of 90 ms |
| 450,000 | Fell to 12,000 | All but 16 requests, at 125 ms |
| 900,000 | | 350,000, at 5 s |

On the rig, 12 kernels at half the peak's rate for each gave a leader 3,881 packets in all without carriers and 2,671 with them, in one run each on a machine with twice as much work as cores.
A third run there, with carriers, never got its market open, and left no logs. The rig was not run with 64 kernels.

## The collapse was made of reads

A view of a whole actor at which a part has voted asks that part's root, and fences it. Each root also listed all commits that it had not had acknowledged, for whichever kernel.
So the slower the cluster, the more actors had open parts, the more fences stood, and the longer were the lists. One uniform run made 149,000 passes. Three changes were measured only together:

- A root lists only the commits that concern the reader's kernel.
- A view with a few open parts is first just tried again, up to four times.
- A leader raises no fence for a while once fences have held its outputs back for too long.

The first form of that budget counted every moment in which an output waited. With busy firms read as often as they trade, five actors' short fences used it up, and reads had a p99 of 1.5 s while trades had 62 ms.
Fences overlap, so only their length harms. It now counts only what an output waits beyond 25 ms.

**Fences that hold only what touched the actor were not built.** Such a fence must also hold whatever touched another actor after that, and so on, and all later messages of a stream, since a client could otherwise act on the hidden change.
That needs the kernel to follow every crank's actors. With carriers, the peak's p99 did not change measurably when the steps of reads went directly, so fences no longer seem to set it.

## Wrong guesses

- That a carried packet need not keep its route alive. Every step of a read then set off questions about who leads, for 1.6 s. By reading, those were the 400 packets above the arithmetic at the peak and 2,000 at three times that.
  Their answers also set off probes, which overtook carried packets and caused 85 resends a second. Neither happens now.
- That a host takes time in proportion to what a machine asks for, so that every leader looks robbed. At the peak, 92 machines lost 2.6% while they led and 2.9% while they followed.
  The rule does what it is for: nine in ten leaders lost under 6%, while a fifth of the followers lost over 14%. But full leaders did lose about 10%, and 109 leads moved in six seconds of overload. A leader that refuses requests now stays unless it loses a quarter.

## What stands in the way

- **The peak's p99 of 50 ms.** A trade on one kernel takes 11.5 ms, and one that crosses 33, so each further batch costs about 10.5: 1.7 to gather, 3.6 to save, two rides and three links. The target of 30 is below that trade's median.
- **A leader's other 1,350 packets** are its clients'.
- **Overload.** At 900,000 a second, kernels' threads had a quarter of a core beside 7,000 packets, carriers were dropped as silent, and less settled than at 450,000. Those causes were addressed after that run, in `308a9ccc`, which has switches for shorter beats. Clients also repeat what is refused, so their waits reach the timeout whatever a leader does.
