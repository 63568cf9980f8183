# hang-5: a service that is cut off from the bucket blocks others

**Fixed.**

**Found by** the tester of the object log (a model).

**How it shows.** Seals and reads go to a service that answers but cannot reach the bucket, for ever, although another could do them.

**Cause.** `ObjectBackend` turns to another service only if one is silent, or has failed uploads.

**Fix.** A read or a seal that fails, or takes a second, makes the service put a probe, as failed uploads did. After 3 s without success it tells its clients that it is stalled. They now pass over a stalled
service for seals as well as for reads, unless it holds the segment, or no other works.

**Test.** Two tests in `FailingCallsTest`, which fail without the fix.

**Cost.** At most four small PUTs a second from a service whose reads fail.

**Left.** A service that can put but not get is not passed over.
