# hang-16: two limits of the overload tests are missed

**Open, and not tried,** since only speed work would close it, and no wait passes a promise. Found by restoring the limits that [test-3](test-3.md) lists.

| Test | Limit | Simulated result | Cause |
|---|---|---|---|
| `BrokerOverloadTest.goodputHoldsFromTheMomentThatOneIsGone` | 85% of the best goodput, in the 5 s after one broker of three dies | 80% | The cut sends the backlog again. Over 10 s the limit holds |
| `OverloadTest.noWaitPassesHalfASecondOnceTheOverloadIsOver` | No wait of 500 ms, from 5 s after twice the load | 548 ms | Probably the simulated bucket's slowest puts: the longest wait before the overload is 499 ms |

Both are expected to fail. The looser forms stay beside them, to catch anything worse.
