# hang-2017: the mirror never used an endpoint again that was once down

**Fixed** in 0.8.0. **Found by** a model as tester, on real processes and a mock of S3.

**How it showed.** One of two endpoints was down at `mirror --to`. It returned, the other failed, and the mirror stood still.

**Cause.** A check that was made for one run of `move-bucket` barred the silent endpoint, and nothing asked again.

**Fix.** The mirror's folder has a label, and `ProvedEndpoints` admits its endpoints as it does the cluster's own. One that is not in use is asked every 2 s.

**Cost.** One get for each endpoint in 2 s, while one is not in use.

**Tests.** `MirrorTest.anEndpointThatWasDownIsUsedOnceItIsBack`.
