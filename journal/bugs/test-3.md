# test-3: checks that were loosened after they failed

**Open, and not yet tried.** From the project's own records: the scenario `cut-writers` (635d519b), `BrokerChaosTest`, two limits of the overload tests, and the scores of `FollowingTest`.

The faults behind the first two are [hang-2](hang-2.md) and [hang-10](hang-10.md), which have tests of their own. The checks themselves have not been restored.
