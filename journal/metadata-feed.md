# Getting the metadata's commands to every node

## The problem

Every node keeps a copy of the metadata, and got each command straight from a member: on the feed, and often again with the answer
to a heartbeat, a commit or a sync. A cluster twice as large has twice the commands and twice the nodes, so a member's traffic grew with the square.
Writers and indexers paid twice, since their gateway's loop kept a copy of its own.

## Options

| Option | Why not, or why |
|---|---|
| Follow only one's own shards | Every gateway routes to every shard, and cleanup needs whole chains. A partial copy also cannot apply a command that spans shards |
| Send each node a batch every so often | Fewer messages, the same bytes, and a slower switch |
| Relay the feed in a tree, and change nothing else | The leader would still send most commands in its answers, which in a switch come before the feed |
| **A tree, with only versions in the leader's answers** | Chosen. It needs no change in the members, so old and new nodes mix |

`FeedTreeTest` has every node commit at once and then read, as writers do in a switch. It counts the commands that the busiest node sends.

| | 75 nodes | 300 nodes | Growth | Until all 300 have everything |
|---|---|---|---|---|
| All follow the members | 7,371 | 103,494 | 14 times | 7.5 ms |
| The tree | 1,638 | 5,594 | 3.4 times | 9.8 ms |

Every node still receives every command once, so the sum over the cluster is still a square. No single node's share is.

## What went wrong

A relay that could reach the leader but not hear it stayed `UP` and stale for ever, and cost its nodes 25 ms every 2 s. A relay now
refuses while it hears no leader.
