# hang-2570: one refusal by a busy bucket kept health yellow for minutes

**Fixed** in 0.8.0. **Found by** a model, after a power loss on many machines.

**How it showed.** With no load, health said for over 90 s that a base had objects without a second copy, because of one `503 SlowDown`.

**Cause.** A twin whose put or reading back had failed was tried again only by the slow scrub.

**Fix.** `BaseCheck` repeats either for up to 8 s.

**Cost.** With a bucket that takes no twins, cleanup waits 8 s longer for each base.

**Test.** `DamagedBasesTest.aTwinThatTheBucketRefusesOnceIsSoonStored`.
