# loss-455: a snapshot that was only unreadable passed for lost

**Fixed** in 0.6.0. **Found by** a model, by reading. Not tried on real processes.

**How it showed, and why.** A store that answers gets with errors for a while has a snapshot marked as damaged. `Base.ofSnapshot` then made no base of it, although it may alone hold the writes of a gap. `Snapshot.objectKeys` left it to the listings of `move-bucket`.

**Fix.** Both skip only a snapshot that is absent or wrong. A base that turns out to be damaged replaces nothing ([loss-207](loss-207.md)).

**Cost.** `move-bucket` fails while it cannot read such a manifest, and can be repeated.

**Test.** `DamagedBasesTest.aSnapshotThatWasOnlyUnreadableStillCountsForRestoresAndMoves`.
