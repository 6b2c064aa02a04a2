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
| **Carriers, with streams riding on batches and their acknowledgements** | 2,350, or 1,000 with the clients | Built |

A ride costs time: half a beat on the way out, and half on the way in. So a leader with carriers **cuts its next batch when the last one is answered.** The answers bring what the carriers have gathered and open the gate,
and what the gate lets go leaves with the new batch in the same round. Each connection then has one packet each way in turn, which TCP acknowledges for nothing.

Three smaller changes make carriers stay on.

- **They begin by a budget of packets,** within the heartbeat in which it is passed.
- **The receiver puts packets back in order** for 50 ms after a change of way. A change then costs nothing, so a way needs no trial, unless it has lost something.
- **Followers are chosen by measurement:** by how old the leader's clock is that they echo, and by the time that their hosts take. A fifth of the followers lost over 14% of their time, and no majority hides a carrier's stall.
