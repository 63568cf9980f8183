# hang-1511: after a drill, the runbook's `promote` was refused

**Fixed** in 0.7.0, before any release had it. **Found by** a tester, a model, by reading the code, and shown on real nodes with two MinIO servers.

**How it showed.** The drill's folder had been deleted, as the runbook says. The next `promote` said that the bucket had several mirrors, and offered one that was "never whole". It took `--mirror` to go on.

**Cause.** A mirror's entry under `mirrors/` outlasts its folder, and every entry counted unless a cluster had run from its folder.

**Fix.** Only a mirror with a mark counts.

**Test.** `EndToEndTest.aMirrorOnAnotherServerIsEnoughToStartFrom` has such an entry.
