# Keys on disk

**Problem.** A clearing house repeats a reference hours later, and keys lasted 15 minutes. A record day has 500,000,000 keys, which [at 50 to 97 bytes each](keeping-keys.md) is 25 GB or more on every replica of
the 64 kernels together. The targets at 100,000,000 keys were under 4 bytes of memory each, and a throughput within 10% for UUIDv7 keys and 25% for text.

**Roofline.** A key with its receipt has 41 bytes when ten end in a batch, and must be written once. To name one of 256 runs and be wrong for one new key in 500 takes 17 bits a key, and about 19 in any structure that can be searched quickly.

## Where the keys lie

| Option | Verdict |
|---|---|
| An embedded store beside the checkpoint | Not built. It would need its own transfer, repair, export, restore and agreement with the root, and could not run in the simulator |
| Look pages up in the checkpoint's layers | Not built. Pieces are compressed whole, merges move them, and a load would hash a day's keys for the root |
| Sorted runs that are merged, so that there are few | Not built. Landmarks keep all that a merge writes, for good |
| **Runs that are written once, as pieces of the checkpoint** | Chosen. A run's record holds the hashes of its two files, so the root covers them. `Manifest::pieces` lists them, so transfer, scrub, repair, upload, export and restore needed no new code |

Keys stay in the order in which they ended, and only the index is sorted. Sorted keys could not share their batch's hash and their outcome, which would nearly triple their size.

Which keys form a run, and when it expires, follows from the batches. Whether a run is still in memory does not, and no result depends on it. A kernel that is given no disk keeps the files as records,
which is how tests, the simulator's judge and the conversion from format 5 use it.

## Finding a key

| Option | Verdict |
|---|---|
| An `xorf` filter for each run | Not built. It has 2.3 bytes a key, but a record day has 380 runs on each kernel, and so 1,100 cache misses for every new text key |
| Filters for groups of runs, above those | Not built. Building one means reading a million keys back, and it would be a further file that the root does not cover |
| **One table from a prefix of the digest to the run** | Chosen. It is built from the indexes at a load, and a look-up reads one bucket for every 4,000,000 keys |

## Measurements

`bench-kernel keys --keys N --kernels K` fills real archives, ten keys to a batch. Those kernels then settle trades in turn with as many that have no keys. Times are the kernel's CPU alone, which is about half of a node's.
Memory is the growth of the resident size over the last nine tenths of the keys. These are single runs on an overloaded machine, with the files in memory, so a cold SSD adds two reads to each repeat.

| Keys | Kernels | Memory; disk, in bytes a key | A new UUIDv7, against no keys | A new text key | A repeat | CPU to load all |
|---|---|---|---|---|---|---|
| 10,000,000 | 12 | 6.6; 40 | 14.3; 14.2 µs | 14.1; 13.3 µs | 36 µs | 0.2 s |
| 100,000,000 | 4 | 3.8; 41 | 17.5; 17.5 µs | 21.6; 16.2 µs | 45 µs | 1.6 s |
| The same, once a look-up fetched its buckets together | 4 | 4.2; 41 | 12.1; 12.2 µs | 15.3; 12.9 µs | 33 µs | 1.3 s |
| 100,000,000 | 12 | 4.5; 41 | 17.5; 17.5 µs | 16.4; 13.7 µs | 35 µs | 1.3 s |
| 100,000,000 | 64 | 4.7; 41 | 15.5; 15.6 µs | 14.2; 13.4 µs | 33 µs | 1.8 s |

Only the third row has that last change. **The targets for throughput are met, and the one for memory was missed** by up to 0.7 bytes. The table has 3.0 bytes a key, and the runs' records 0.1. The rest seems to be the allocator's:
without huge pages a run of 25,000,000 keys fell from 5.0 to 4.4, and its size classes round the table up by about a tenth. Each kernel also holds the keys since its last checkpoint, which is about 2 MB and is not in these figures.
Entries of two bytes, with the buckets' sizes in unary, would save 0.7 bytes and send four times as many new keys to the disk. That was not built.

**It was the allocator's.** On one kernel, memory grew by about 3.2 bytes a key, and by 10 MB besides. As the table's chunks grew they passed through every size class, and it seems that each thread kept pages of each. Now a chunk grows by blocks of 2 KiB:

| Keys | Kernels, threads | Memory, in bytes a key | A new UUIDv7, against no keys | A new text key |
|---|---|---|---|---|
| 100,000,000 | 64, 32 | **3.8**, from 4.7 | 15.1; 15.0 µs | 16.1; 14.9 µs |
| 100,000,000 | 12, 12 | 4.5, as before | 11.6; 11.6 µs | 12.6; 11.0 µs |
| 100,000,000 | 12, 3 | 3.4 | 15.2; 15.0 µs | 16.7; 15.0 µs |
| 10,000,000 | 64, 32 | 23 | 10.3; 10.4 µs | 15.2; 14.6 µs |

So the target is met on 64 kernels, narrowly, and as growth: the first tenth is not counted. What is left above 3.1 bytes is 2 to 10 MB for each thread that seals checkpoints, whatever the number of keys.

**A record day** puts 7,800,000 keys on each of 64 kernels, about as many as 100,000,000 put on each of 12. By that row a replica takes 35 MB of memory and 320 MB of disk, and loads its keys in 0.1 s.
One copy of all kernels takes 2.2 GB and 21 GB. A repeat takes 35 µs and two reads, and one new text key in 550 takes as much in vain. Keys that each end in a batch of their own take about 75 bytes of disk.

## What else had to change

- **Quotas.** A principal's 256 MiB of large results would have had to last a day. Keys now count for as long as they did before, so the quota is the same rate as it was.
- **The delay** that a request may take to the log was half the window. It stays at 7.5 minutes, or keys would be kept for 36 hours.
- **Merges.** Pages of keys had made the oldest layer large, so all layers were seldom merged. Without them that would happen at every other checkpoint, hence the slack for small states.
- **A new default** would have shut every upgraded node out of its own folder. A node with the default window now takes its cluster's.

## Limits

- A cluster's window is fixed at its founding, so one that is upgraded keeps 15 minutes. To lengthen it needs a logged command, after which older UUIDv7 keys must still be refused.
- The kernel's thread waits for its reads. A batch of a thousand old repeats on a cold disk delays its other requests by two thousand reads.
- A replica that is rebuilt fetches all its keys before it serves: 320 MB for each kernel on a record day.
- Look-ups by `/v1/requests` share a large result that is read from disk, but are not held to the 16 MiB that a batch's repeats are.
