# A check of changed tests

A model that wrote none of the changes compared the tests that 0.6.0's fixes changed with their old forms. These were weaker.

| Test | Change | Now |
|---|---|---|
| `BrokerRetentionTest.crashesInTheMiddleOfMovesLoseNothing` | A minute more for a moved segment to leave the disks | The 8 s are back |
| `IndexerMemoryTest.anIndexersLimitsAddUpToLessThanItsHeap` | It assumes that each use gives way in time | The old sum is back, as a known bug of [crash-4](bugs/crash-4.md) |
| `ShortStallTest.aCopyThatMeetsAShortStallUndoesNothing` | Nothing showed that the later order landed during the stall | Checked again. Its answer may wait a second, which is a cost of [loss-1](bugs/loss-1.md)'s fix |
| `ActionsTest.updatesThatReturnTheirSourceTakeTurnsForMemory` | One request fitted in place of two, which a plain lock passes too | Two again, in more memory, as their budget was halved |
| `ReplacedRunsTest` | Runs that reach neither the metadata nor a broker no longer have to serve reads | Kept, as a cost of [wrong-222](bugs/wrong-222.md)'s fix |
| `TermMakerTest` | Applying a logged document may take 1.5 times the limit of steps, not 1.1 | Kept. New writes stop at the limit |

## Why a moved segment stays on a broker's disk

The guess was that a file waits to settle before it is rewritten. That was wrong. At da3c36c3, 5 of 24 seeds still had the first segment's blocks after a minute, so the longer wait would not have helped.

In seed 1 they lay in the journal's next file. The journal takes a dead file for that once its open one is half full, and does not clear it. The writes had stopped, so nothing overwrote it.
`Rot.soundBlocks` scans raw bytes, and finds such blocks. The other four seeds were not traced.

Clearing each reused file would write the journal twice. So a journal that has had no write for 5 s now closes a reused file, which cuts off its old bytes, and frees a reused successor.
`HousekeepingTest.deadBlocksLeaveTheJournalsNextFileOnceWritesStop` fails without that, and `BrokerRetentionTest` is unchanged.
