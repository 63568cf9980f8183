# hang-1150: no setting let in a store whose answer about rules always failed

**Fixed** before 0.7.0's release. **Found by** a tester, a model, on real processes and a mock. The fix of [loss-1000](loss-1000.md) made it.

**How it showed.** A harmless rule had a date without a time, or the store answered each question about rules with 500. The bucket took no writes or snapshots, even under `lifecycle_checked`. 0.6.0 used it.

**Cause.** The SDK fails on a value that it cannot parse. Both failures counted as passing errors, which an operator's word did not cover.

**Fix.** A whole configuration is judged, whatever the SDK makes of it. Under `lifecycle_checked`, eight passing errors in a row count as rules that cannot be read. A harmful verdict still stands then.

**Cost.** Such a store takes its first data some seconds after a node's start.

**Tests.** In `LifecycleRulesTest`: `anOperatorAnswersForAStoreThatKeepsFailingTheQuestion`, and two wordings of `aHarmlessRuleIsNoObjection`. All three failed before.

**Tried again** by a tester, a model, on real processes. A mock that gave 503, dropped the connection, cut its XML short or had a word for a number was let in within 5 s. One that never answered took 74 s. A harmful rule with a bad date was refused.
