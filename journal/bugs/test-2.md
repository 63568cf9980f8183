# test-2: tests that may fail now and then

**Open, and not yet tried.** From the project's own records.

- CI once failed in `roles/object-store`. A port that was given out twice is the likely cause, and was mended, but it was not proved.
- `Rehearsal.freePorts` and the benchmark's `Site` race for ports.
- Simulator seeds beyond the fixed ones can fail, such as 20177.
- `LeadInTest.anOrderTakenBackMeanwhile...` and `StallTest.aSwitchToAStoreThatIsSlowFromItsFirstWriteDoesNotBounce` depend on their draws of latency. Both failed while a draft of the fix of loss-6 sent a few more messages. The second is a real bounce, of hang-13.

It has no test that is expected to fail, since none of these is certain to.
