# hang-1510: no mirror could be begun once a drill's folder was deleted

**Fixed** in 0.7.0, before any release had it. **Found by** a tester, a model, by reading the code, and shown on real nodes with two MinIO servers.

**How it showed.** After a drill, its folder was deleted first and `mirror --to` given second. That exited with 0, and copied nothing, however often it was repeated. Health kept asking for that command. The other order worked, and so did `mirror --off` in between.

**Cause.** Only the fence made a service choose a new folder, and it had gone with the old one. An order for the same folder keeps the progress, which said that it was promoted.

**Fix.** A folder that the metadata knows as promoted is never chosen again.

**Test.** `MirrorTest.aNewOneIsBegunAlthoughTheDrillsFolderHasBeenDeleted`.
