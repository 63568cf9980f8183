# hang-2014: `recover` and `move-bucket` went by old lists of members

**Fixed** in 0.8.0. **Found by** a tester, a model, on real processes.

**How it showed.** A lone member had grown to three. `recover` exited 0, and the gate then refused the list of one. After all members had been replaced, `move-bucket` called only those that were gone.

**Cause.** Nothing updates `node.yaml` on several machines, and a recovery returned to its list. A lone member with one spare never started after a recovery either.

**Fix.** If the members have ever been changed, `recover` stores a seating of the folders at hand, and refuses if a voter has none. It leaves removed members out. `move-bucket` also asks the members that the given nodes remember, and names the list if none answers.

**Cost.** After such a recovery, members move by `add` and `remove`, and no longer by an edited list.

**Test.** `RecoveryOfChangedMembersTest`, `DataFolderTest.theMembersThatANodeRemembersAreFoundBesideItsList`.
