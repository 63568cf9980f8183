# A checkpoint that outlives the power

**Problem.** Indexers synced nothing. After a power loss a copy's only checkpoint was an empty file, so it downloaded a snapshot of up to five minutes' age and replayed the log from there, as did all others at once ([hang-2004](bugs/hang-2004.md)).

| Option | Verdict |
|---|---|
| Sync every checkpoint | Not built. Loans, uploads and large merges each make one, and [60% of what indexers write never has to reach the disk](merge-bytes.md). Whoever asked for the checkpoint would also wait for the disk |
| More frequent snapshots | Not built. They are [more bytes than the log](snapshot-traffic.md), and the download stays |
| Rely on the system's write-back | It takes 30 s or 10 minutes, and the checkpoint before is deleted at once |
| **Sync one in 30 s, on a worker of its own, and keep it until the next is synced** | Chosen |

It is held as an upload holds its files, so no format changed, and 0.7.0 opens the folder as before. Only files that the last one lacked are synced, [in pieces of 1 MiB](steady-disk.md). No record says which checkpoint was synced: the checksums decide.

**An earlier checkpoint is opened only if it has reached the snapshot.** Opening it deletes the newer files, which one bad read may have condemned wrongly. With that rule it needs no more of the log than the snapshot would, whose download deletes them too. So for up to 30 s after each snapshot a power loss still costs a download, and as short a replay.
For the same reason nothing is synced under a retention of 30 s or less, where snapshots are as frequent. **Most scenario files have that retention, so their timings do not show what syncing costs.**

## Measured

One partition of that cluster: three copies with a core each, 25,000 products, 1,250 writes and 100 queries a second, and TLS. Every process was killed and started again, once for each row. The power was not cut.

| The copies began from | Writes away | Searches away | An indexer's CPU until then | Of it, compiling; applying |
|---|---|---|---|---|
| A checkpoint of their own | 37 s | 42 s | 32 s | 15.5; 1.3 |
| Emptied checkpoints, and so 3 minutes of log | 53 s | 57 s | 48 s | 21.9; 3.2 |

With no load and no data, searches were back after 23 s. So on one core the start of the JVM is most of what is left.

## What it costs

- A checkpoint every 30 s, where the default was 75. Small segments that are alive at that moment reach the disk. With Linux's usual 30 s of patience most of them did anyway. Its effect on other roles' syncs on a shared disk was not measured.
- Segments that have been merged away stay up to 30 s longer. Past half of the partition's size the checkpoint is given up, so a heavy reload may have none.
- After a plain restart there is none for 15 to 30 s.
