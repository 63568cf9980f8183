# Moving a bucket

The runbook's move was to stop the nodes and copy the keys. A paused service looks stopped, and its fence was later stored in the new bucket, where it never looks ([loss-31](bugs/loss-31.md)).

| Option | Verdict |
|---|---|
| Ask the metadata before each confirmation | Writes on objects would stop whenever the metadata does |
| Delete the old bucket's label | A node looks only every 10 s, and a move that fails could not be cancelled |
| Fence the incarnations, and copy | Not enough: a fenced service joins again at once, and writes on in the old bucket |
| Close the bucket in the metadata, fence, and copy (chosen) | Nothing is added to the path of a write |
| Write to both buckets during the copy | No outage, but a second protocol for fences. Adding a backend and draining the old one already moves a live log |

The options were reasoned about, and only the chosen one was built.

`BucketMove` records a label that no bucket has, so an incarnation that joins later refuses both buckets, and every earlier one is fenced. The same commit rewrites the snapshots' pointers, so that an upload under way cannot replace one.
A node that knows of that commit puts nothing more, so the archive of the metadata never holds a closed bucket's label.
Listings may be late, so the objects that they lack are asked for by name, as in [recovery](late-listings.md). That was wrongly taken to be enough: packs and windows have no names to ask for, so the copy is now [compared with the chains](bugs/loss-40.md). It gets a new label, and the commit of that label is the move.

The cost is an outage of the bucket, from the fence until the nodes have restarted. All bytes pass through the command, eight objects at a time, and its rate was not measured.
