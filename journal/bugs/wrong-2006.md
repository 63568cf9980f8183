# wrong-2006: `recover` went on beside a majority of the voters

**Fixed** in 0.8.0. **Found by** a tester, a model, on real processes.

**How it showed.** Of seven members, three of the five voters ran out of its reach, and `recover` exited 0. The old cluster still took writes.

**Cause.** It wanted half of all members silent before it refused, spares included. `Sources.isLast` and both rules of the witnesses counted spares too. A spare that has just joined has no notes, and could stand in for the voter that had one (`leaving-witness.pml`, `WITHOUT_VOTERS`).

**Fix.** All go by the [`Voters`](../who-votes.md). Where the state has none, as at format 5, `recover` takes any silent member for a voter. So it does if the state may not be the last.

**Cost.** One value in the metadata. Witnesses count spares until `set format=latest`.

**Test.** `RecoveryOfChangedMembersTest.sparesDoNotHideAMajorityThatIsOutOfReach`, `SeatingTest.aSpareNeverCountsAmongTheVoters`.
