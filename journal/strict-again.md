# Loosened tests, made strict again

A developer, a model, took up the tests that had been changed after they failed, or that no longer ran at the defaults. One showed a bug, [hang-685](bugs/hang-685.md).
Real processes ran on a machine of 32 cores at a load of 100 to 225, once or twice each.

| Loosened by | Now | What it showed |
|---|---|---|
| `9229ee61`: `RecoverFixture` resent any transient failure for 60 s | Single appends are sent once. For the append to 256 shards, see below | No stall and no 500 |
| The drill's `curl --retry` | Gone | The drill passed. An earlier run ended in the installation, before any `curl`: at a load of 200, a read of the metadata timed out |
| `a02e59a7`: `bench` creates its index again | It still does, as a client should. A check in `RunTest` could never fail, and was removed: on starved cores a real first attempt can time out. `FirstAttemptsTest` creates indexes for the first 2 s of eight new clusters | [hang-698](bugs/hang-698.md) |
| `deccfd5f`, `5cd4a3b8`: the judge of three copies skipped moved segments | It demands every block of those in the packs, and `CopiesTest` shows that it notices. `OtherArchivingSeedsTest` runs every seed at the defaults too, where nothing moves | Nothing |
| `21403aa6`: half of the disasters had `archive=off` | All 70 run at the defaults, with moves at once, and with it off | Nothing |
| `00d60679`, `21403aa6`: `RestoreAfterLossTest` and a case of `ClusterRecoveryTest` had it off | They also run at the defaults, with a bucket that refuses the packs and with one that takes them | Nothing |
| `21403aa6`, `48a87b99`: tests of `recover` had it off, or no fallback | `RecoverManyShardsTest` has a case with no setting, which compares every shard's log. `RecoverFromBucketTest` has one that forces a fallback | Nothing |
| `0a12d968`: `--no-guard` | Bare switches again. One case of `EndToEndTest` keeps the option, to cover it, and so does `keepToObjects`, which has excluded the way back | Nothing. The outside checker's `runbook-upgrade` lost the option too, and was not run |
| `13d4f823`: the indexer died only after the split's plan | See below | The old test was wrong |
| `WriterMemoryTest` excused a refusal | As before | Nothing, also with eight seeds for each of its two cases. Which later change ended the refusal was not found |
| Cold indexers were slowed 5 times | 5, 10 and 20 times, with five seeds | hang-685 |

## Two that are not as they were

**The append to 256 shards.** With no resend it failed in one of two cases on three crowded cores: "a shard has not acknowledged the request in time". A node that has just started is promised to give that refusal after 1 s.
So the test now excuses that message, and since then [one more](#a-failure-that-left-no-message), for up to 20 attempts. Its later runs needed no resend. `FirstAttemptsTest` sends such a load in simulated time, before and after `recover`, and excuses nothing.

**The split after a death.** The old test demanded that the split wait for the dead indexer. It still fails: the death is noticed first, so the plan leaves that indexer out, and the split ends in 10 s.
The same order of events is back at two timings, which gave one outcome each. A plan with the dead indexer gets the old checks. One without it must end as planned, and pass the same audit. A third case forces the latter.

## Wrong guesses

- The new cases of `recover` first demanded that it list no positions. It lists all that were on the lost brokers, "as far as the bucket has no copy of them". They now read those positions back.
- Health gave 400 just after a start. That is the simulator's wiring: its gateways open backends by another copy of the metadata than their own, and real ones do not. `FirstAttemptsTest` waits for that copy.

## Cost

About 390 more seeds, which doubles the time of the seeded runs, and two more clusters of real processes.

## Three tests that had lost their situation

| Test | What it met | Now |
|---|---|---|
| Seed 2000000050 with `archive=off` | It ordered a switch to brokers with a p99 limit of 2 ms, and they took 4. Objects took 100, so the plan waited for an operator, as the manual says, and the trial had none | After 30 s, its operator rolls back a plan to brokers whose limit is 5 ms or less, and only while health reports that wait. A model that checked the change asked for the last condition |
| `TwoBrokersLostTest.aWriteThatTheBucketHasACopyOfIsNotGivenUp` | The segment rolled by age while the test waited for the copy. The third broker had then missed a new segment's start, and the shard rightly waited | The write follows a roll at once, and the test asserts that it lies in the open segment |
| `SegmentErasureTest` | It looked for a whole phrase in a dictionary, and a table of tokens has only pieces | It looks for any five bytes of it, before and after the erasure. Seven, the first guess, found none |

## A failure that left no message

One case of `RecoverManyShardsTest` failed once in a full run, and the end of the log did not have its reason. CI now prints failures last. **The cause is not proved.**
Twelve runs of its cases on three starved cores passed, about half with nodes paused at random. A probe beside a full run saw no sync take 0.5 s, and a load average of 280 on 32 cores. Three guesses were acted on:

| Guess | Change |
|---|---|
| The likeliest: a writer that has stood still for over 1 s refuses an append as too late to read. A tester got that in 4 of 6 pauses. The fixture excused the same deadline only when it passed later | Five of the 20 attempts may get that refusal, each with a pause of 0.2 s. **That is looser.** A model that checked the change asked for the five |
| The fixture took an unsure lag of the brokers' copy for a sure one, and might wipe disks too early | It waits until the lag is sure |
| `down` returned while a dying node still had its HTTP port | It waits for every port |

## A fault that found no victim

`RunTest` failed once in a full run, with every promise about data kept. To pick a shard's broker, `bench` read the metadata once, with 2 s to wait, and on full cores got no answer. So two faults were never applied.
It now insists on that read, and a fault that needs a saved disk waits for the copy. The test is unchanged.

## `SwitchTrapsTest`'s messages from an earlier round

It failed now and then, when a change moved its random numbers, because no command that clears shards was among those held. Its held appends can make the shards fall back to objects before the order.
The switch is then over at once, and the holding stopped before the coordinator had acted. It now holds until that command has come. Its seed, load and assertions are as before.
