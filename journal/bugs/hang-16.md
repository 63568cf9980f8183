# hang-16: two limits of the overload tests are missed

**Open** for brokers, where only speed work would remove the cause. Fixed for the object log. Found by restoring the limits that [test-3](test-3.md) lists.

| Test | Limit | Simulated result | Cause |
|---|---|---|---|
| `BrokerOverloadTest.goodputHoldsFromTheMomentThatOneIsGone` | 85% of the best goodput, in the 5 s after one broker of three dies | 80% | The brokers are saturated, with 1.3 s of appends queued. The cut sends those again, behind their first copies, so the test's writers see nothing confirmed for 2.5 s. The full rate then returns |
| `OverloadTest.noWaitPassesHalfASecondOnceTheOverloadIsOver` | No wait of 500 ms, from 5 s after twice the load | 548 ms | Not the overload. Every 6 s the services store a window and read it back, which saturates loops that are 20 times slower than real ones for half a second |

The second was first blamed on the bucket's slowest puts. But waits of 400 to 510 ms come with each window when every put takes 80 ms and there has been no overload, and none passes 260 ms when work is free.
[Pacing the windows](../write-tail.md#on-objects) fixed it: the longest wait fell from 490 to 216 ms before an overload, and from 525 to 230 after one. For the first, brokers would have to skip queued appends that a cut has made needless, or a new segment would have to take over the old one's blocks.

Neither is simple. The queue stands in the brokers' inboxes, since a link's window is 16 MB, so word of the cut arrives behind it. A window that follows the wait would keep the queue in the writer, where it can be dropped, but would throttle brokers whose syncs are slow.
Putting the cut off while appends queue would pass the test and only move the dip. So nothing was changed.

The first is expected to fail. The looser forms stay beside them, to catch anything worse.
