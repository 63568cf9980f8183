# Ending a segment: the bridged cut

## The problem

One failure that the requirements name is a seal that takes 3 s at 400,000 writes a second, which queues over a million writes. Every
design that we knew of stops a shard between two moments, and differs only in how long that is. The designs below are as the
starting design summarised them; we did not reread the papers.

| Design | Writes wait for | Needs the old backend |
|---|---|---|
| Delos, Bifrost: seal, find the tail, compare-and-set the chain | A seal, a tail search and a commit, in series | Yes |
| BookKeeper: fence, recover, close | The same, plus recovery reads | Yes |
| Milvus: a marker, a timer, flush everything | Seconds | Yes, and writable |
| Inkless: seal, commit the end with the producer state | Refused meanwhile | Yes |
| The plain cut: the live writer picks the end, and acknowledges after the link | The longer of one commit and one new append | No |

The plain cut was the starting design. Working through the promise that a healthy shard takes writes while the metadata store is
down showed a hole in it. Segments roll every few seconds under a short retention, and a roll is a cut. With 256 shards some
cut is often in flight, and a writer whose link has an unknown outcome can neither go on in the old segment nor acknowledge
from the new one. So a metadata election would stall whichever shards were rolling.

## What we chose

While the link's outcome is unknown, the writer appends to both segments and acknowledges what is durable in both. If the
link wins, the write is in the new segment. If a takeover wins, it seals the old one and finds the write below its tail.
Either way it has the same position and timestamp.

This forces one rule to be stricter than the starting design's. There, a segment's writer could always propose its end, even
when deposed. Here that would drop bridged writes, so the end and the link are one commit that needs the current epoch. That
also made the chain simpler: it always has exactly one open segment, and one command extends it.

The starting design also registered each next segment ahead of time, so that orphans could be found. Making the id (shard,
epoch, number) removed that commit, the list of prepared segments and the garbage list: an id outside the chain is dead as soon
as a later one is linked or the epoch has passed.

## A wrong first guess

At first a roll was going to be a cut like any other. On the object log that would make every pending write start its wait again,
since the old copy stops counting when the link commits, a few milliseconds in. So a roll puts the end after what is pending
and proposes the link only once that is durable. It shares the release rule and the bridge with the cut.

## What it costs

- Each batch in flight during a link is stored twice: milliseconds of traffic on brokers, one PUT's worth on objects.
- Readers that want a record's segment wait for the link. Indexers do not.
- Backends stop confirming a segment once they see its end. If they hear of a link and its writer does not, its writes wait
  until it does. A scripted test with a writer made deaf to the metadata showed this; it needs the commit's answer, the feed
  and the heartbeats' answers all to be lost, and the writer is then taken over.

## Measured

`scenarios/held-seal.json` with `--set rate=40000`, three runs of each design, each with the preflight of `c8799a4`. The three clusters ran
at once on one 32-core machine and every generator ran late, so only the large differences count. Times are in milliseconds.

| | Textbook seal, `8911d70` | Plain cut, `9ca3667` | Bridged cut, `e60fd91` |
|---|---|---|---|
| Worst shard's p99, to objects | 1,503, 708, 452 | 1,007, 520, 574 | 842, 452, 472 |
| Worst shard's p99, back | 261, 216, 228 | 452, 227, 215 | 234, 200, 215 |
| To objects, with seals and commits held for 3 s | 16,596, 14,754, 15,380 | 3,925, 3,394, 3,741 | 190, 181, 208 |
| Back, held likewise | 11,384, 9,598, 10,198 | 5,984, 5,975, 5,694 | 254, 243, 299 |
| Worst second's p99 while held | 33,653, 31,850, 32,571 | 8,700, 8,692, 8,421 | 819, 228, 530 |
| A held switch to objects takes | Unfinished after 12 s | 7.2 to 7.3 s | 7.2 to 7.3 s |
| Attempts per write | 2.71, 2.54, 2.56 | 1.13, 1.15, 1.13 | 1.00 |

With quick seals these runs cannot tell the designs apart. With slow ones, only the bridged cut hides the wait. The textbook trial was safe
in 60 simulator seeds but failed to converge in 4, which was not investigated, so its figures may partly reflect a flaw of the trial.
