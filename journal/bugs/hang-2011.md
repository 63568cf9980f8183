# hang-2011: a zone's return fails queries for seconds, and keeps writes waiting

**Open. Found by** a tester, a model, on one machine and on many. A write waited 2.7 to 6 s.

**Cause,** for writes: the zone's cold writers get their shards back and stall, as in [hang-1615](hang-1615.md). That of the queries is not traced.
A simulated zone whose indexers return 20 times slower for 3 s, at 60% of the capacity, failed no search.

**Test.** `StarvedWritersTest.aZonesReturnKeepsNoWriteWaiting` is expected to fail. The queries have none.
