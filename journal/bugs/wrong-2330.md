# wrong-2330: an entry that a rival had barred landed later

**Fixed,** before any release had the bars. **Found by** a tester, a model, on real processes.

**How it showed.** With no fault, pairs of `_append` requests with other content shared a sequence, and some clients timed out and resent. Both were logged in 15 of 117 pairs, and once both got 200.

**Cause.** A shard answered a [barred](wrong-35.md#two-requests-at-once) entry as it does one that waits for a name, so the gateway kept sending it with no new check. It landed once a resend had lifted the bar, or the producer had gone on to its next sequence.

**Fix.** The shard answers `BARRED`, and `Delivery` starts again with its check, as it does when the aliases have changed. The check then finds the rival.

**Cost.** A barred request takes the check's round trips again.

**What is left,** under wrong-35. An entry that first arrives after its bar has been set and lifted again is logged. It has to be on its way for all of the rival's check. On busy cores the same load then logged both in 2 of 803 pairs.

**Tests.** `ReusedSequenceTest.anEntryThatARivalHasBarredDoesNotLandOnceAResendLiftsTheBar` and `anEntryThatARivalHasBarredDoesNotLandOnceItsProducerGoesOn`.
