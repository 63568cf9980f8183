# hang-1320: after a zone is lost, a takeover on objects waits for a service that is already judged down

**Open.** **Found by** a tester, a model, who ran the story of `StallTest.aZoneLeavesAndReturns` on 40 seeds, after one run of it had waited 1.087 s. Not tried on real processes.

**How it showed.** The longest wait of a write when the first zone is cut off, in ms:

| | Mean | Worst | Over 1 s | Mean if the metadata's leader is lost too |
|---|---|---|---|---|
| 3c47cb81 | 870 | 1,007 | 2 of 24 | 938 |
| Now | 929 | 1,389 | 9 of 25 | 1,157 |
| With the fix that was tried | 855 | 1,053 | 3 of 25 | 971 |

**Cause.** The timers were a wrong guess: the simulator does not stretch them, and the verdicts came at about 400 ms as before. A zone's writer is judged about 20 ms before its service.
So the heir sent its seal to that service, and waited 250 to 300 ms for its own probes to fail. That wait is old. In the one old trace that was read, other writers had shards on the same service, and their seals began the fence sooner.
Now a partition's shards lie on few writers, and in these seeds only the lost writer had used that service.

**A fix that was tried.** `ObjectBackend` ends the calls that wait for a service when that is judged down, and `ask` turns to the next. `SimulationTest` and `SlowNodesTest` passed with it.
But the seal still waits for the slowest of 32 gets, so one seed in eight passes a second. The first seed of `StallTest` on objects became one of them: 1,053 ms in place of 921, of which those gets took 200.
So it should come together with a second get for each late one, which was not built.

**Test.** `FencingTest.aSealTurnsToAnotherServiceAsSoonAsItsHolderIsJudgedDown` waits 298 ms, and is expected to fail.
