# Reading what the first readers wrote

Read line by line at `8d9a005`: `BlockMask`, `FileScan`, `Lapses`, `AppendGuard`, `TailProbe`, `Losses`, `Operators.note`, `BackendRegistry.replaceNote`,
`WatermarkRecord`, `Fetcher.soundBlocks`, and the indexer's `FieldMemory`, `BatchWidth`, `Compaction`, `WideMerges`, `Replica.index`, `Replay` and `Rewind`.

## Found and mended

With two brokers declared lost, a takeover asked only the writers that were judged up, and one that had not heard of its successor answered 0.
So a shard whose last writer was only cut off from the metadata went on from before a write that this writer had acknowledged.
Now every writer is asked, and answers from a log that it still holds (854136a). `aShardWaitsIfAWriterCutOffFromTheMetadataHasAcknowledgedMoreThanIsLeft`
failed before, and also with only the first half of the mend.

`Losses` was right about a holder that has left. `LossesTest` is new, and its first case fails if such a holder counts as a survivor.

## What the mask costs

It changes 8 bytes of each block, on the disk's worker, and copies only a 12-byte head once more. These are nanoseconds for a block: the best of 30 rounds
of a throwaway loop over 256 KB in cache, on a busy machine, with no disk.

| Payload | Added to an append | Added to a read | Parsing with the CRC |
|---|---|---|---|
| 200 B | 17 | 9 | 18 |
| 2,000 B | 15 | 7 | 72 |
| 32,000 B | 32 | 6 | 610 |

So it is far below the CRC for large blocks, and **about equal to it for the smallest appends**. A million blocks a second would take 2% of a core.

## Changed tests

| Test | Verdict |
|---|---|
| `BrokerChaosTest` | **Weaker than at b3f4009, whose test was not wrong.** That one required every takeover to finish with one bad disk. This one accepts a wait, for one testimony only, and replaces the disk. Its checks of the data are unchanged. The product chose safety against a second, old disk, and the runbook says so. Not restored, since that needs the opposite rule |
| `EffectsTest.aRejectedDocumentDecidesNoType` | **Narrower, since the rule changed:** a whole document that conflicts now adds its fields. The old rule let replicas give different outcomes, against invariant 9. The four rejected writes are unchanged. The manual now says it |
| `LateListingTest.theWatermarkKeepsNothing…` | Stricter: it still pins the sequence, and also the spans |
| `Rot`, `placesOf`, `countOnDisk`, `HollowFiles` | As strict. They find blocks with no code of the broker's |
| `SharedSearchTest` | The same assertions and 7,500 writes, and it still requires over ten segments and deletions |
| The judge's 500 for a write without a key | Stricter on the whole: only `outcome_unknown_exception`, only after the hold, and a 503 must now be absent from the log. The hold of a write with `refresh` is not timed |
| Clients wait 10 s for those | Needed for a hold of 8 s. An answer after 8.4 s still fails |
| An unregistered reader skips to the head | As strict. The old judge allowed its 410 too, and a position that nobody read still fails as a gap |
| Stale aliases | Stricter: the old faults excuse only 0.2.0, or a write after a swap that never got a 200 |

## Left

- Any reader can hold a shard by asking for a position that never existed, but only during a takeover with two brokers declared lost.
  No answer tells it from a reader that has seen lost writes, so the wait stays. A test shows that a restart of the writer ends it, and the runbook has that.
- A last writer that is judged down and cannot be reached is not waited for.
- By reading only: `soundBlocks` can be fooled in more than a run's last block. After damage to a size, a forged block can be followed by a forged bad header
  that steps over real blocks. The forger would have to foresee the flipped bit, the segment, the offsets and the neighbours' sizes.
- The metadata keeps a watermark's 9 bytes and its key for every run of an object-log service, for good.
