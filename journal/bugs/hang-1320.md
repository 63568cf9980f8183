# hang-1320: after a zone is lost, a takeover on objects waits for a service that is already judged down

**Fixed.** **Found by** a tester, a model, who ran the story of `StallTest.aZoneLeavesAndReturns` on 40 seeds, after one run of it had waited 1.087 s. Not tried on real processes.

**How it showed.** The longest wait of a write when the first zone is cut off, in ms:

| | Mean | Worst | Over 1 s | Mean if the metadata's leader is lost too |
|---|---|---|---|---|
| 3c47cb81 | 870 | 1,007 | 2 of 24 | 938 |
| Before the fix | 929 | 1,389 | 9 of 25 | 1,157 |
| With its first part | 855 | 1,053 | 3 of 25 | 971 |

**Cause.** The timers were a wrong guess: the simulator does not stretch them, and the verdicts came at about 400 ms as before. A zone's writer is judged about 20 ms before its service.
So the heir sent its seal to that service, and waited 250 to 300 ms for its own probes to fail. That wait is old. In the one old trace that was read, other writers had shards on the same service, and their seals began the fence sooner.
Now a partition's shards lie on few writers, and in these seeds only the lost writer had used that service.

**Fix.** `ObjectBackend` ends the calls that wait for a service when that is judged down, and `ask` turns to the next. `SimulationTest` and `SlowNodesTest` passed with it.
But the seal still waits for the slowest of 32 gets, so one seed in eight passes a second. The first seed of `StallTest` on objects became one of them: 1,053 ms in place of 921, of which those gets took 200.
It was first left out for that. Then a seed of `PartitionsTest` waited 1,029 ms without it.

So `Stragglers` now repeats the last few of a takeover's calls to the bucket after 60 ms. With only the seal's gets, that seed of `StallTest` took 1,084 ms, and with the takeover's reads too 1,086. A trace showed 180 ms in the fence's put; with that repeated too, both tests pass.
The 25 seeds were not run again, and no tester has tried this. [hang-2280](hang-2280.md) found what else the seal waited for.

The second gets showed another fault, in a seed of `RandomRunTest`: a dead service's objects were never deleted. By reading, an object that one get found damaged and another sound stayed listed as unreadable, and held the watermark down. Such entries are now dropped, and the seed passes.

**Test.** `FencingTest.aSealTurnsToAnotherServiceAsSoonAsItsHolderIsJudgedDown` waited 298 ms without the fix.
