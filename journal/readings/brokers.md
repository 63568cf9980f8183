# Reading the brokers and the removal of nodes

Read line by line at `ef540a3`: `Evidence`, `Poll`, `TailRepair`, `Receipts`, `FileScan`, `Salvager`, `Startup`, `Regrouper`, `Reconciler`, `Refill`,
`Relocator`, `Roster`, `Losses`, `ChainCommand.Extend`, `Departures`, `ReplicaMover` and `FolderLabel`.

## A user's bytes were taken for a block

The search through payloads had been accepted because it seemed to need damage to that very block. It needed none. A recycled journal file
still holds its earlier life after its last frame, starting in the middle of some block, and every restart searched that. A payload with a
well-formed block of another shard was then held, and offered to takeovers. Two tests in `StoredFormatTest` showed it.

| Option, weighed on paper | Against |
|---|---|
| Step over a bad block by its size, and search only after proven damage | A lost sector takes the size with it, and the rest of the payload must still be searched |
| Mask the checksum and the size with the file's id | In one recycled file of 128, every old block would claim a size of megabytes, and be read at that size |
| **Mask the checksum, the version and the shard with the file's id** | A new version of the file format. A file that has lost its name, its header and every frame header is no longer readable |

Blocks without a mask are still accepted in files of 0.2.0, and in a file whose header is damaged. Only there can a payload still pass.
1,200 seeds of `BrokerChaosTest` with rot passed afterwards.

## Two holders declared lost

The shard went on from the third broker's end unless that one had restarted or showed a gap. Nothing can prove that the third missed nothing,
so every sign that it did now makes the shard wait: see the manual's "Two holders lost".

| Choice | Why |
|---|---|
| The broker notes its own lapses | The metadata keeps no history of verdicts, and sees no short pause or refused append |
| Being out of touch with the metadata is no lapse; being judged down is | An election would otherwise close every idle shard for good |
| Lapses after the seal do not count | An operator may take hours to decide |
| Readers are not asked. The new owner notes the positions that they ask for | It covers indexers and consumers with no new message. A reader that asks for a position that never existed keeps the shard waiting until its owner restarts |

With the lapses ignored, four tests of `BrokerRetirementTest` fail. With the sightings ignored, three of `TwoBrokersLostTest` do.
A third broker that was cut off from its writer alone, with no surviving witness, is still not noticed. `declare-lost` says so.

## One bad disk can hold a shard

`BrokerChaosTest` had come to accept waits under its old faults too, and ended those segments itself. With the old check restored, 2 of 500 seeds
failed. In both, a flipped bit destroyed the only copy of an unconfirmed block, and the other holders had restarted. The brokers would give
the same answers if the block had been confirmed and one of them had an old disk, so no rule can go on in the first case and wait in the second.
The wait stays. Under the old faults the test now accepts only that testimony, replaces the bad disk, and requires the takeover to finish by itself.

## What receipts cost

One sync a second. A script made 32 KiB direct writes with `fdatasync` on ext4, while another process rewrote a 15 KB file as `Receipts` does, on
and off every 2 s, on a busy machine. Each row is about 13,800 commits. A real broker was not measured.

| Receipts | p50 | p99 | p99.9 |
|---|---|---|---|
| Off | 0.44 ms | 4.43 ms | 7.80 ms |
| On | 0.45 ms | 4.60 ms | 7.67 ms |

## Tests that were checked

`FolderLabelTest` fails without the second copy, `HealthTest` without the sentence on open segments, and `DeparturesTest` without each of the guards for
replicas, coordinators and metadata members. The changes to `StoredFormatTest` and `BrokerUpkeepTest` had lost no strictness.

## Left

- A spare file that swaps names with a living one while the broker runs is deleted or recycled unread.
- A rewrite reads back only its frame headers until the disk has shown damage.
- A takeover's copy on a spare is not named by the segment for a moment, so that spare could be let go.
- A shard that waits for a lost disk cannot be ordered to go on.
- The Spin model has none of the rules for damage, lost holders or removals.
