# hang-512: a witness's file passed for `seen-ends`

**Found by** the tester of loss-20's fix, who was a model.

**How it showed.** A writer's `witnessed-1` and `seen-ends` were swapped. After a later `recover`, the shard waited for positions up to 103079215103, which never were.

**Cause.** Both files began with a plain checksum of the rest, so `SeenEnds` read the witness's length as a position.

**Fix.** A witness's checksum is masked with a constant. Its files pass for no other kind, and no other kind passes for them.

**Test.** `WitnessFilesTest.theFileDoesNotPassForSeenEnds`.

**Cost.** None. No release has written a witness's file.

**Where else I looked.** By reading, `seen-version` passes for `seen-ends` in the same way. That became [hang-610](hang-610.md).
