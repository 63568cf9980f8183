# Tiers of tests

**Problem.** The whole check took 20 to 31 minutes on 32 cores, most of which were idle: a module's classes ran one after another, and a module waits for the tests of those below it.

**Where the time goes.** At 4a0aa5b3 the classes took 2,823 s in all, for 2,631 tests, on a busy machine. Those under 8 s held 1,755 of the tests, and took 462 s.

| Option | Result |
|---|---|
| JUnit's threads, in one JVM | Not tried. Tests of memory would share a heap |
| Four JVMs for each module, four modules at once | Every test in 9 minutes, without the linters, beside other builds. Chosen at first. With the tests of recovery and the linters it grew to 38 minutes, since the two longest modules start last, after 18 |
| Lint and compile once, then one JVM for each class, from one queue for all modules | Chosen. Maven has no way to start a module's tests before those of the modules below it have ended. Beside other work, linting took 5 minutes and all tests 11. The quick tier took 9 minutes in all at a load average of 60, so it misses its 3 |
| Tag the quick classes | Not chosen: a new test would be left out until someone thought of it |
| Tag the classes that take over about 10 s | Chosen, as `test --quick` |

## From 33 minutes to about 16

**Problem.** The linters (5 minutes), the tests and the release's checks ran one after another. Each of 468 classes had its own JVM, and the simulator had 8 of 32 cores.

| Change | What it gains by itself |
|---|---|
| Lint, the release's checks and the judge's own test run beside the tests | The linters alone took 4.8 minutes, with 8 of CPU. The others were not timed alone |
| Less inlining in the tests' JVMs | 134 to 95 s of CPU for `CutLinkTest`, and 44 to 36 for `OldBrokerDisksTest`; one run each, on busy cores. The compiler had taken more than the tests |
| Only the first compiler, or the serial or parallel collector alone | The first saves as much CPU and is slower. The collectors changed nothing clear. The simulator has the parallel one, for its fewer threads |
| Ten quick classes in a JVM; nodes that use the launcher's class archive; no cap on the simulator | Not timed alone |
| The models and the worst inputs each run three at a time, and the upgrades in two JVMs | They were the last to end |

**Wrong guess.** That the cores were idle. With every cap lifted they are full from the second minute to the last, so only less work shortens the run now. Real clusters take about half, much of it to start and to idle.

**What failed.** The first trial shared the machine with eight builds, at a load of 200. It was stopped after 26 minutes, and two real clusters and the disaster drill had missed their time limits.
Simulations ran at the same priority as the nodes of a cluster with faults, and now run below them.
At first three upgrades ran in one JVM. In one of two runs a node then found its port taken, seconds after it had been free. The cause is not known: a probe's socket that another thread's child inherited would not last so long, and the browser's driver picks a random port.
Each JVM again starts one cluster at a time, as it always had.

**Result.** 973 s on 32 cores at f6e17cfd, with about three of them taken by other work, and 899 s at 409c72cc with none. Both had the upgrades in one JVM.

## Detached clusters starve the other tests

In two runs, `StorefrontsTest` and then `StockClientsTest` had a bulk request fail. Beside 130 busy processes, three runs of the second passed, so load alone was a wrong guess.
The second failure came while four classes restarted clusters whose nodes each have a session. Linux shares the cores evenly among sessions, so all other tests together got about one node's share.
The runner no longer runs stock clients beside such classes. The tests themselves are unchanged. **That cause is not confirmed:** one run beside 30 busy sessions passed too. Both tests now print the failed items.

## Fewer clusters at once

On a slower host a full run took 22 minutes, with a load average of 280 on 32 cores. In two of three full runs there or on a like host, one test of a real cluster failed, and one of those for a timeout alone.
A module now runs one JVM for eight cores, where it was five. Simulations take the cores that this frees. Its effect on the failures and on the time is not measured.
