# wrong-7: health and preflight judged by the wrong thing

**Found by** the log, guards and objects testers (models), on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Green while one broker got no copies, for up to an hour | A writer gave up on a broker while the metadata was away. When both were back the placement was the same, so nothing ended the segment | An appender says that it lacks a copy, and its segment rolls | `AvailabilityTest.aGreenClusterWritesToThreeBrokers` |
| `wait` said green with a paused node, under a `timing_scale` | Its 3 s were not scaled | Metadata members report `down_after_millis`, and `wait` outlasts that | `WaitCommandTest` |
| A sound outside bucket was refused as a way out of a dead bundled store, and was red | Every object log was judged by the bundled store's liveness and room | Services and stores join with a hash of their access key (`BundledStore`) | `HealthTest.aBackendOnAnOutsideBucketIsNotJudgedByTheBundledStore` |
| The certificate metric ignored an issuer that ends first | Only the node's own certificate was read | It follows the issuers, in the node's file and among its authorities | `TlsTest.aCertificateEndsWithItsIssuer` |

**Looked at too.** Health, preflight and the refusals for full disks all go through `Surveyor.obstacles` and `Room`. Comparing endpoints was rejected, since a proxy before the bundled store would look like another bucket.

**Cost.** One more number in a member's row, which reads as unknown from older data.

**Left.** An outside bucket whose access key equals the bundled store's is judged as before. `WaitCommandTest` checks the period, and only the case on real processes checks the whole command.
