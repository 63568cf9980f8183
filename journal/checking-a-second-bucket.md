# Checking a second bucket

## The problem

Testers (models) showed seven bugs in the [mirror](mirror.md) and in `move-bucket`. Most had one cause: the cluster's own bucket is tested all the time, and its objects are checked at each read, but a second bucket was trusted because it answered.
The options below were weighed by reading the code. Only the chosen ones were built, and their costs are counted, not timed.

## When a copy counts

| Option | Verdict |
|---|---|
| Check each object's checksum as it is copied | A snapshot's pack has none. Only its files have, and one may span hundreds of packs |
| Give packs a checksum | A new format, which does nothing for the snapshots that exist |
| Read the source twice | It needs no layout, but passes rot and two equal misreads. Kept as a first defence, and the only one for the archive, labels and marks |
| **Read the files and blocks back from the target** | Chosen. It is what a reader would do there, so the copy, the scrub and both audits can share it. `ReadBack` remembers what has passed, so an inherited file is not read again |

- A file that fails names all of its packs. Each is compared with the source, and put again only if it differs.
- The mirror replaces an object only after it has failed there. Otherwise a new keeper could put a pack that has rotted in the first bucket over the last sound copy.
- A store may answer with an error for an object that is damaged or cold. One that fails four times while another key is answered counts as damaged.
- A damaged pack of the log is not deleted. Its segment is copied again from there under new keys, and readers take the sound one.
- The scrub reads 1 MiB/s each of log and snapshots, as that of bases does. A pass over 86 GB takes a day. Faster costs traffic between regions, and `promote` reads everything anyway.

## Telling a drill from a failover

The manual of 0.7.0 gives one command for both. A failover must stop the old cluster, and a drill must not.

| Option | Verdict |
|---|---|
| Always demand an option | The only one that never errs, but it breaks every failover script on the day that it is needed |
| Refuse if the last mark is young | It rests on two clocks, and refuses just after a real loss |
| Refuse if marks keep coming | One shard without a writer stops the marks of a cluster that serves. Kept for clusters of 0.7.0, which answer no question |
| Services put a heartbeat | It litters a promoted folder, and fails in a full bucket |
| **`promote` puts a question, and any of four services deletes it** | Chosen. It needs no metadata, no claim and no clock |

A cluster that cannot reach the mirror's bucket looks lost, whatever is asked. So the stop is one that an operator can undo.
