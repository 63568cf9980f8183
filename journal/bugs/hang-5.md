# hang-5: a service that is cut off from the bucket blocks others

**Open. No fix was tried.**

**Found by** the tester of the object log (a model).

**How it shows.** Seals and reads go to a service that answers but cannot reach the bucket, for ever, although another could do them.

**Cause.** `ObjectBackend` turns to another service only if one is silent, or has failed uploads.

**Test,** expected to fail: `FailingCallsTest.aServiceThatIsCutOffFromTheStoreHoldsUpNoSeal`.
