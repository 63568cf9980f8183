# Gaps inside a segment

**Problem.** An operator could accept a loss, and the cluster still waited for it ([hang-640](bugs/hang-640.md), [hang-775](bugs/hang-775.md)). Gaps lay only between segments, and a bucket can lose one block of 512 MiB.

**Chosen.** A segment lists its holes, and the chain reports them as gaps. So readers, indexers, restores and jobs needed no new rule.

## Replicas that have the lost writes

A gap at the tail lies ahead of every replica, and each decides there whether it must be rebuilt. A hole may lie behind one, for example one that is cut off when the loss is accepted. It would keep documents that the others lack.

So a hole counts only from a link that also skips positions at the tail. A replica may cross those only if it has crossed every earlier gap beyond its snapshot. Before, it was enough to have been opened before them.
Without that check, `HolesTest.aReplicaThatWasCutOffWithTheLostWriteIsRebuilt` fails.

## Options

None but the last was built, so there are no numbers.

| Option | Why not |
|---|---|
| End the segment at the damage | It gives up the sound writes after it |
| Split the segment in two | Ids rise along a chain and leave no room, and a backend deletes what lies beyond a segment's end |
| Let an indexer skip what it cannot read | Replicas would differ, and an outage would pass for a loss |
| Make a hole of all damage | Damage that only a consumer meets holds up nothing else, and the object may yet be put back |
| Read the log in the takeover itself | A long takeover can lose its shard, and the heir would begin again. The service keeps its progress |
| Holes where indexers or the takeover need them | Chosen |

## Limits

A drain, the mirror and another `move-bucket` still copy a segment whole. They wait for one with a hole until the retention has passed it, or ask for `--accept-loss` again, as for any damaged segment.
An object that is there, but that neither the reader's nor the survey's listings show, is taken for lost.
