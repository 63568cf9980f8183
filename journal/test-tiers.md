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
