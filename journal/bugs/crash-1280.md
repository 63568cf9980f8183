# crash-1280: a follower ran out of heap while the bucket's downloads were slow

**Found by** a tester, a model, by reading, and shown on real processes with a stand-in for S3. No release had it.

**How it showed.** Two zones wrote requests of 11 MB to objects, and each large GET took 3 s. A service with 256 MiB ended with `OutOfMemoryError`, in two runs of two. With `zone_reads=writers` none did.

**Cause.** A `Follower` had at most 24 gets under way, whatever their size. Other zones' uploads do not slow down with them, so a slow bucket filled all 24.

**Fix.** An announcement gives the object's size, and the gets under way take at most one share of the service's memory. What does not fit is left out, and readers ask the writer, as they do for anything late.

**Its price.** A share is a 21st of the heap. A small service under a heavy load skips objects, and their bytes then cross zones. That was not measured.

**Test.** `FollowerTest`, which had six times the share under way.
