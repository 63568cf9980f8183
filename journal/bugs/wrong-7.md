# wrong-7: health and preflight judge by the wrong thing

**Open. No fix was tried.** Found by the log, guards and objects testers (models), on real processes.

| How it shows | Cause, by reading |
|---|---|
| Green while one broker gets no copies, for up to an hour | A writer gives up on a broker while the metadata is away, so it cannot cut. When both are back the placement is the same, and `SegmentPolicy` does not know that `QuorumAppender` has lost a link |
| `wait` says green with a paused node, under a `timing_scale` | `WaitCommand.STEADY` is not scaled |
| A sound outside bucket is refused as a way out of a dead bundled store | `Surveyor.obstacles` and `Room` judge every object log by the bundled store |
| The certificate metric ignores an issuer that ends first | `Tls.node` reads only the node's own certificate |

**Test.** `AvailabilityTest.aGreenClusterWritesToThreeBrokers` is expected to fail, and shows the first. It passes if the metadata is not paused.

**A starting point.** Let an appender say that it has lost a holder, and roll such a segment once that holder is trusted again.
