# Few wide partitions, changed while serving

## The problem

In 0.2.0 each shard named its partition and replicas, and the division never changed. 120 indexers made 60 sets of two, a search asked all 60, and
a cluster that began with two indexers could never use a ninth. The prototypes had shown that sixty partitions double a search's cost, and that fewer than eight gain nothing at 20 million products.

## How wide a new cluster starts

A new cluster has no data to measure. These were weighed on paper; none was timed against another.

| Option | For | Against |
|---|---|---|
| One partition, and split as data comes | No guess | 120 indexers would each take every write of the first load, and rebuild several times during it |
| From the number of indexers | Gives 8 for 120 | A cluster with five times the indexers is wider for the same data, so its searches cost more |
| **From the number of writers**: one for each two, up to eight | Writers are what an operator has said about the load. 6 and 30 indexers get the same width | A guess all the same: a small feed with a large catalog starts too narrow, and splits |

After that, only measured documents, bytes and writes widen it. The figures for a partition (2.5 million documents, 50,000 writes a second) are those of the prototypes, and
have not been measured again on the whole.

## How partitions change

| Option | Why not, or why |
|---|---|
| Split a copy in place | Needs no download, but every replica must switch at once or serve both forms, and a crash in the middle has to be undone |
| Move one shard at a time between partitions | A partition's shards would change, so its id would no longer say what a request or a snapshot means |
| **Build all the new partitions beside the old, and swap in one commit** | One protocol splits, joins and migrates 0.2.0, and until the swap there is nothing to undo. It costs disk and memory for both, and every copy is downloaded |

The first design of the disk check was on the indexer alone: a new copy waited for room. Reading it again showed that a build that waits also holds back cleanup, without limit, after an action
that nobody ordered. The coordinator now begins none that would not fit.

An indexer's hold on cleanup is by shard, and it may have passed a shard for the old partition before it heard of the new. Rewinding the hold is not enough, since that command may arrive late. So the hold gets a new generation.

## What was checked

At c3b17716, 600 seeds of the simulator with indexers (1001, 1006, …), now with random `set` orders among the faults, broke no promise.

Two runs of `bench` on the retail catalog split and joined under load, on a machine with a load average of over 100, so their times say little. Every promise about writes and answers held in both.

| Indexers, products, writes and queries a second | Split | Join | Failed queries |
|---|---|---|---|
| 4; 100,000; 4,000; 100 (490c583d) | 1 to 2 in 9 s | 2 to 1 in 13 s | None |
| 6; 500,000; 30,000; 500 (6f7fbd33 and others' work of the next minutes) | 1 to 3 in 93 s, after the load had ended | The run ended first | 27% |

In the second, every old replica lagged 3 s after the order, and the generator ran late. It showed that the swap waited for all new copies to be free of lag at once, which
overload can put off for ever while the indexers do double work. That wait now ends if the old copies lag too. The run was not repeated.

| Guard taken out | Caught by |
|---|---|
| The hold's new generation | `ReplicaMoverTest` |
| A copy must be durable to stand in for another | `ReplicaMoverTest` |
| A new partition needs a snapshot before the swap | `LayoutChangesTest`, in 5 of 12 cases |
| An indexer passes only what all its partitions cover | Nothing at first. `LayoutChangesTest` got a case with the new uploads refused, which fails without it |
| An old copy answers for 5 s more | Nothing at first, since callers plan again. `JoiningTest` now has a caller that cannot, and fails without it |

## By machines

With three indexers on each of 40 machines, the defaults gave 8 partitions of 15 copies. A model on measured costs put that at 693 cores for the storefront's peak, and 13 by 3 at 529:
a second copy on a machine applies every write again, and brings no cores. Neither has been timed against the other.

| Option | Verdict |
|---|---|
| Costs for machines inside `ReplicaPlacement` | Not built. With a fixed number of replicas every process must be used, and the two kinds of evenness then pull apart |
| **Choose machines with the same code, and then a process on each** | Chosen, for `replicas=auto` only |
| Treat a local cluster as one machine too | No. It is how larger clusters are tried, and an added indexer would get nothing |

The first design went by the members' addresses alone. But while a new cluster starts, the first machine to join looks like a local cluster, and its idle indexers were given copies. The coordinator now waits for the holders' addresses.
A partition is sized for 30,000 writes a second and no longer 50,000, since gets waited 100 ms at p99 for an apply thread that was 42% busy.

## A copy in each zone

Six writers and six indexers in three zones began as 3 partitions of 2 copies. A zone then lacked one partition, so every search crossed zones, and a lost zone left two partitions with one copy each.
A new cluster now starts no wider than its indexers divided by its zones, which gives 2 by 3. Every write is then applied three times in place of two, and a search asks two partitions in place of three. Measured load still splits down to two copies.

Leaving indexers idle until searches need them was not built. Their cores would go unused either way, and a copy that joins only once searches queue comes a minute late.
