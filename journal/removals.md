# A broker leaves when no segment names it

At `b3f4009`, adding three brokers and removing the old three lost every write while health was green. A broker left once its *peers* were whole, which
new ones are at once, and copying began only after it had left. The options were weighed on paper.

| Option | For | Against |
|---|---|---|
| Refuse a second removal while one is under way | Tiny | History still drops to two copies, and a fleet takes a round for each broker |
| Swap the holder, and let it go when all brokers report that they are whole | One commit for each segment | The segment forgets the leaver while it may have the only copy. Safety rests on heartbeats and their versions |
| **Add holders, and drop the old ones when those that stay have said that they are whole** | The metadata alone says whether a broker is needed, and checks it in the commit that lets it go. Lost and leaving brokers are one case | Two commits for each segment |

Three more ways to lose a copy were found by reading. Removing a lost broker closed its name for good. A drain's copy, or a late link, could put a segment on
brokers that had left since it was written. And the only running replica of a partition could be dropped.

Replacing three brokers, an indexer, a coordinator and an object-log service at once took 6 s on a local cluster with 100 writes.

## Two brokers declared lost

If a writer and two of its brokers are gone, nobody can know whether the third missed the very last writes.

| Option | Against |
|---|---|
| Always wait | The shard is closed for good, although nearly always every write survives |
| Always go on | A third broker that was down or cut off can be far behind, and its positions would be given again |
| **Go on only if the third has run throughout and shows no gap** | If it was cut off just before, positions are given again. The command says so |

It was [made stricter](readings/brokers.md#two-holders-declared-lost) later. Two disks that come back empty, with no order from an operator, make the shard wait.

## Tests

With ended segments left out of the check, `RemovalsTest` fails to replace a fleet. Removing the wait for whole holders, the retention of a lost broker, or the wait for
indexers fails `BrokerRetirementTest`, `RemovalsTest` and `DeparturesTest` in turn. The first tests of a late link and a late copy passed without their guard, and were
replaced by ones that fail.
