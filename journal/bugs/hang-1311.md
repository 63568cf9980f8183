# hang-1311: searches send up to three times their messages while all copies are slow

**Open.** New in 0.7.0. **Found by** a model that put back a test's count of messages, which [one pool](../one-pool-one-score.md) had replaced by a count of tasks. It was seen in the simulator only.

**How it shows.** After a second in which all copies are cold and 5 or 20 times slower, searches send 2.0 or 3.0 times the fewest messages, where 0.6.0 sent 1.3 or 1.6. That costs the loops' time, and traffic across zones.
The workers run fewer tasks than before, and no search fails. The p99 is 2.6 or 3.9 s, against 1.9 or 3.5; the rig then had six workers, and now has four.

**Cause.** Most hedges are now followed by a cancellation. In the slower case 9,000 requests also had 6,000 hedges, and 3,600 attempts were dropped after 2 s in a cold queue. With six workers it still sends 2.6 times.

**Test.** `SearchTrafficTest.hedgesDoNotDoubleTheMessagesWhenAllReplicasAreSlow`.
