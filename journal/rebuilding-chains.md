# Rebuilding a chain

**The problem.** Metadata from an archive or an old disk lacks the latest links. A takeover from it called every later segment dead, and gave its positions again ([loss-30](bugs/loss-30.md)). Where cleanup had taken the segment that it knew, it waited for good ([hang-34](bugs/hang-34.md)).
Links cannot wait for the archive, since a shard must be able to leave a dead bucket. So the segments have to say where they belong.

## Which segments are the log

| Rule | Result |
|---|---|
| Follow each segment to its newest successor | Loses writes. A cut that was withdrawn, or lost to a takeover, leaves a sound checkpoint while the old segment goes on. Spin finds such a run after 34,222 states (`WITHOUT_JOIN`) |
| Start from the newest epoch, even if it has no write | We expected this to lose writes, and Spin finds no such run: that owner had sealed what came before. The code starts there when that epoch knows more |
| **Take the highest epoch with a write, join its segments by position, and repeat with the epoch that it names** | Holds in all 384,994 and 527,291 states of the model's two searches |

## What the first design lacked

It assumed that every block is still there. These came from reading the code against cleanup and drains.

- **A drain's copy has another id,** so the origin names the segment's own.
- **Segments move between brokers.** The placement in the origin only shows which servers must be asked. The survey places a segment where its blocks are.
- **All brokers but one is too few.** All have restarted, and one of those that answer may have an old disk. The survey hears every broker that is not declared lost.
- **A roll starts beyond what is durable,** so a hole before it may be cleanup's work, or writes that never landed. A batch that is sent during a roll says so, and a roll begins only once the old segment has its checkpoint.
- **A hole is not always cleanup's.** Starting the chain after it gives up all before, so one that is younger than the retention stops the shard. An older one now becomes a gap ([loss-55](bugs/loss-55.md)).

## Gaps

A gap was to be a segment with no backend, which every walk over a chain would have had to know. It is now just the distance between one segment's end and the next one's start, and is trimmed with the former.
The gap for lost brokers is 256 times shorter than a recovery's, because a recovery has to skip the gaps of the lost history too.

Rebuilding every replica that stands inside a gap is not enough. When the brokers are gone, the snapshot stands there too, and it is the only copy of those documents. So the snapshot's position is the one from which all replicas cross, and it may not move within a gap.

## Cost

About 100 bytes for each segment, and one for each batch during a roll. A rebuild reads one or two blocks of each segment that the metadata lacks.
