# hang-26: slow metadata members had no leader, or passed the lead round

**Found by** runs on starved cores (a model). Both were traced in simulation, and not rerun on starved cores.

| How it showed | Cause | Fix |
|---|---|---|
| With 130 ms each way between them, three restarted members had no leader after 40 s, in 5 seeds of 5 | A candidate gave up after 200 to 250 ms, before any vote could arrive | The timeouts grow with the time that a majority's answers have taken in the last 3 s (`RoundTrips`) |
| Members whose disks were slow in turn handed over at every turn | A follower was judged by its last three flushes | A slow spell counts against it for 30 s |

Now the first read succeeds after about 3 s at 130 ms, and after 5 to 8 s at 300 ms.

**Wrong starts.** Longer timeouts alone left elections tied for up to 14 s at 200 ms, so the extra wait is random. Fixing that wait when its timer was set would have let one late answer from a paused member delay an election by 17 s.

**Tests.** `SlowLinksTest`, `SuccessorsTest`.

**Cost.** A leader with a limping disk stays for up to 30 s longer if all its followers have just been slow too.

**Left.** At 450 ms each way some calls time out, and at 700 ms nearly all. Such a network needs `timing_scale`.
