# hang-1311: searches send up to three times their messages while all copies are slow

**Fixed** before any release. **Found by** a model that put back a test's count of messages, which [one pool](../one-pool-one-score.md) had replaced by a count of tasks. It was seen in the simulator only.

**How it shows.** After a second in which all copies are cold and 5 or 20 times slower, searches send 2.0 or 3.0 times the fewest messages, where 0.6.0 sent 1.3 or 1.6. That costs the loops' time, and traffic across zones.
The workers run fewer tasks than before, and no search fails. The p99 is 2.6 or 3.9 s, against 1.9 or 3.5; the rig then had six workers, and now has four.

**Cause.** Most hedges are now followed by a cancellation. In the slower case 9,000 requests also had 6,000 hedges, and 3,600 attempts were dropped after 2 s in a cold queue. With six workers it still sends 2.6 times.

Counted by their reason, 4,200 hedges came from the bursts that each gateway has for each replica. They went to copies that only looked quick, since latencies lag while queues grow.

**Fix,** with the messages at 5 and 20 times slower after each step:

| Change | Messages, of the fewest |
|---|---|
| Before | 2.0, 3.0 |
| A cancelled hedge no longer counts as a quick answer | 1.95, 3.0 |
| If the next copy had a queue or is silent, or both are answering, the next must be eight times quicker than the wait so far, not twice | 1.2, 2.0 |
| A copy that has dropped a search is not asked again while both it and the last one asked are behind | 1.25, 1.8 |
| A reported backlog defers the forced hedge until the next report, and no longer fades within a second | 1.25, 1.6 |

The p99 has not changed: in this model it is the time to work off the slow second.

**Test.** `SearchTrafficTest.hedgesDoNotDoubleTheWorkOrTheMessagesWhenAllReplicasAreSlow`.
