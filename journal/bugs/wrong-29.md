# wrong-29: health was yellow while a shard took no write

**Found by** an outside checker (a model), once, under one-way cuts. Traced in the simulator, by asking every gateway under 315 random cuts and pairs of cuts.

**How it showed.** A writer was cut off from the metadata and from its backend. Its writes waited, and health said yellow. In 88 runs the nodes' colours differed, mostly since one could not reach a writer and said that its shards took no writes.

**Cause.** A writer names its stuck shards only in its heartbeats. Without those, any answer to a ping counted as taking writes.

**Fix.** The node asks such a writer for that list. A node that has no answer from a writer stays red, since gets of those shards fail there, but now says that others may reach it.

**Tests.** `CutHealthTest`.

**Cost.** One more message between nodes, in place of the ping. Not measured.

**Left.** Health is one node's view, so colours still differ while a link is cut.
