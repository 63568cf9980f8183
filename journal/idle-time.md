# The time of an idle shard

A deletion is remembered for 60 s of its shard's running time, which batches carry. An idle shard has no batches, and that gave two bugs.
Its next owner could not tell how long it had run ([wrong-672](bugs/wrong-672.md)), and its present one could not tell that the bucket was dead ([wrong-892](bugs/wrong-892.md)).

| Option | Result |
|---|---|
| Owners commit all time since their last batch | Built earlier, and taken out: outages counted as idle ([wrong-780](bugs/wrong-780.md)) |
| Log an empty record each second | Not built. It takes a position. Shown, it gives every consumer a record of a new kind, up to 60 for each deletion. Hidden, it leaves holes in positions that are promised to be dense |
| A block with no position | Not built. Offsets stand for positions in both backends, in takeovers and in rebuilds |
| Roll the segment, since its checkpoint has the time | Not built. That is a commit and a whole checkpoint for each shard and step |
| **Probe the backend, and commit the running time** | Chosen. No record or stored block changes |

**Why the first option now works.** It committed the writer's monotonic time. This commits the shard's running time, which has left outages out since [wrong-850](bugs/wrong-850.md).
While a deletion is remembered, that clock also stops 3 s after the writer's last confirmed append to the shard's backend. If there is no other append, a probe is one.

**Late records.** A record names the position and timestamp of the batch that it follows, and counts only if the takeover ends just there. A deposed writer's record tells of time that really passed, so it needed no fence. It has one now, since [replicas erase by it](bugs/wrong-1005.md).

**Cost,** by count. For a minute after a deletion, a writer makes at most one probe a second to each backend that has none of its other traffic, and one commit every 2 s for all its idle shards.
A checkpoint does not say whether a deletion came before it, so a takeover assumes one. Each write's header is read once more, to look for a delete. The metadata keeps one small value for each shard.

**Limits,** all towards a longer memory. A takeover loses up to 2 s of idle time, and any during which the metadata was away. An idle shard on a dead backend does not age, although a write would make it fall back.
