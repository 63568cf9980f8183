# hang-40: one refresh in a backlog failed every search

**Found by** a tester (a model), on real processes.

**How it showed.** While the indexers were over 10 s behind, a refresh of any index failed every search of every index. One `refresh=wait_for` failed 2,190 searches over 119 s.

**Cause.** The metadata had one floor for all indexes. A refresh stored it before any replica had reached it, and it stayed when the request failed.

**Fix.** `Refresher` first waits for replicas, and then stores floors for the refreshed indexes alone. It waits for two replicas, but gives the second only as long again as the first took, so that a stuck copy holds up no refresh.
A floor for each of 50,000 names and 4,096 shards would be 1.6 GB, so only the 32 most recently refreshed indexes have their own. Older ones are merged into the common floor, which replicas have long passed.

`RefreshWatch` stays: if the only replica that reached a refresh dies, searches of that index still wait for the others, and health must say so.

**Test.** `RefreshTest`.
