# hang-2280: after a zone is lost, a seal on objects waits 200 ms for the zone's metadata member

**Fixed.** **Found by** `StallTest.aZoneLeavesAndReturns`, whose first seed on objects waited 1,008 ms against a limit of a second. Not tried on real processes.

**How it showed.** The longest wait of a write in that story, in ms, on seeds 1 to 75 that start on objects. Each zone is cut off in turn. The table has the 52 seeds in which the metadata's leader stays, whose limit is a second.

| | Mean | Worst | Over 900 | Over 1,000 |
|---|---|---|---|---|
| a059f04ff | 758 | 1,014 | 17 | 2 |
| Before the fix, 39 commits later | 758 | 1,056 | 13 | 3 |
| Only more repeats of slow calls | 742 | 953 | 10 | 0 |
| The fix | 727 | 931 | 3 | 0 |
| Both | 707 | 925 | 1 | 0 |

So those commits had not made the wait longer. They had changed which seeds are slow.

**Cause.** The failing seed spent 428 ms until the verdicts, 148 on the fence's put, 200 on the question to the members, 139 on three rounds of reads, and 92 until the first write was stored.
After the fence, a sealer asks every member which tails it has heard of, and gives the last one 200 ms ([loss-8](loss-8.md)). A lost zone takes a member with it, so that time always passed in full.
The seal's gets run beside it. [hang-1320](hang-1320.md) blamed those, and so did the first attempt here.

**Fix.** The members are also asked when the fence is begun, so a silent member's 200 ms pass while it is stored (`MemberSeeker.callAllAfter`). Only answers from after the fence count, as before.
A member that answered the first question has the whole 200 ms for the second.

**Options not taken.** Asking only before the fence misses what is confirmed while it is stored. Skipping a member that is judged down misses one that has just returned, and may alone have heard the service.
Repeating slow calls twice, after 30 ms each, and the seal's listing and directories too, gains 20 ms in the mean and little in the worst seed, for more requests to a store that may be busy.

**Cost.** One more message to each member for each fence. A member that has left the first question unanswered for 200 ms has at least 50 ms for the second, where it had 200.

**Test.** `LastWitnessTest.theWaitForASilentMemberPassesWhileTheFenceIsStored` fails without the fix. The class's other cases show that a slow or returning member is still heard.
