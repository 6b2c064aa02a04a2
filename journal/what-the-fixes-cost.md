# What the fixes cost

Each [bug's file](bugs/README.md) has its own cost. This is their sum, against `72f2b53`. Nothing was tuned.

## Speed

Three alternating runs on one machine of 32 cores that ran nothing else, with three nodes. All three figures are given, in order. Both builds are `cargo xtask build --quick`, since the counts that
the full build optimises by are older than the fixes. So the figures are lower than those of [performance.md](../docs/performance.md), and only their ratios mean much. "After" is `190d043`, which has
most of the fixes. Every answer was right in every run.

| `bench/run` | Figure | Before | After |
|---|---|---|---|
| `saturate-wide --seconds 10` | Thousands settled a second | 125, 136, 141 | 100, 109, 117 |
| | µs of CPU a settlement | 204, 194, 192 | 254, 249, 238 |
| `peak --seconds 15 --contracts 500000` | Thousands settled a second, of about 134 that are offered | 119, 138, 134 | 104, 103, 107 |
| | p99 in ms | 5,571, 2,056, 128 | 7,700, 8,258, 8,028 |
| `paced-reads --seconds 10`: busy firms are read as often as they trade | p99 of trades in ms | 22, 21, 13 | 29, 21, 21 |
| | p99 of reads in ms | 26, 25, 18 | 51, 34, 33 |

A settlement takes about a quarter more CPU, and a fifth fewer are made at saturation. This machine barely carried the peak of 150,000 requests a second before, and now does not.
We have not looked for which fixes cost the most.

## Formats and protocols

`FORMAT` went from 1 to 2, the peer protocol from 2 to 3, and the guest ABI from no number to 2. Data, exports, peers and modules of the old ones are refused, and there is no conversion.

| What | Changes |
|---|---|
| Batches | A checksum; keys and dates on commands; `SetQuotas` holds changes; the command `Restored` |
| A kernel's state | Messages name their module, origin and lineage. Tasks, undos, incidents, pauses, eras, calls out, the feed and pages of keys have new fields. Checkpoints have new sections |
| Streams | The frames `Pause`, `Resume`, `NotPaused` and `Roll`; a longer tally; `Loss` names its batch |
| Results | Fuel, hashes, the depth limit, when keys expire, and which deploys are refused |
| Guests | A mark of the version; the asks `Interlude`, `Revert` and `Name`; new keywords in schemas; three new forms of values; new maps and messages of the escrow |
| Disks and the shared store | Manifests, a replica's label, the `map` file with its incarnations, `store-id`, and blank tails |
| Peers | The handshake, the knock and the welcome; forwards with a date; fences of reads; testimonies; interventions with a deadline and a permit; the status of nodes and replicas |
| Trust | A certificate names its cluster. The auditor's file of keys has `groups` |
| HTTP | The code `overtaken`; the quota `result_bytes`; `holds` and `dropped` in incidents; a stream of events ends with `: end`; `short` in an export's report |
| Tidewater | `first_asks` takes the place of `second_asks` |
