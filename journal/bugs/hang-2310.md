# hang-2310: a full follower waited for segments that waited for it

**Fixed. Found by** a second reader of a changed test, a model, in the simulator. It was not shown on real processes.

**How it showed.** With a buffer of 6 KiB, every follower's lag rose to 1.5 s and fell again, every two or three seconds, with no fault. The leader's was 0.1 s.
`FollowingTest.aFollowerThatHasFallenBehindCatchesUpThoughItsBufferIsSmall` read one instant of that, and failed when the order of events changed.

**Cause.** A follower installs a segment only once it has applied the log that far, and applies nothing while pending text fills its store. Its own notes of rejections are in no segment of the leader's, and can fill it.
Only a timer ended that wait, and a segment that had arrived doubled the timer. So it lasted until the copy counted as behind, at 1.5 s.

**Wrong turns.** Less patience, and more room for small columns, left the peaks where they were. The test was then changed to allow 2 s, which was weaker. It is back as it was.

**Fix.** A follower inverts at once if it can apply nothing, and every fresh segment that it has needs more of the log. Lags are then near 0.1 s, and the highest in 15 s was 0.8.

**Cost.** None was seen in the simulator: it inverted that text after the wait anyway. Speed was not measured.

**Test.** `FollowingTest.aFollowerDoesNotWaitForSegmentsThatItHasNoRoomToReach`.
