# wrong-2330: an entry that a rival had barred landed later

**Fixed,** before any release had the bars. **Found by** a tester, a model, on real processes.

**How it showed.** With no fault, pairs of `_append` requests with other content shared a sequence, and some clients timed out and resent. Both were logged in 15 of 117 pairs, and once both got 200.

**Cause.** A shard answered a [barred](wrong-35.md#two-requests-at-once) entry as it does one that waits for a name, so the gateway kept sending it with no new check. It landed once a resend had lifted the bar, or the producer had gone on to its next sequence.

**Fix.** The shard answers `BARRED`, and `Delivery` starts again with its check, as it does when the aliases have changed. The check then finds the rival.

**Cost.** A barred request takes the check's round trips again.

An entry that first arrived after its bar had been set and lifted again was still logged, until [ballots](wrong-35.md#two-requests-at-once) ended that.

**Tests.** `ReusedSequenceTest.anEntryThatARivalHasBarredDoesNotLandOnceAResendLiftsTheBar` and `anEntryThatARivalHasBarredDoesNotLandOnceItsProducerGoesOn`.
