# loss-695: a change of a mapping overtook a costly index's acknowledged writes

**Fixed.** **Found by** a developer, a model, by reading, and shown in simulation. [hang-200](hang-200.md)'s fix caused it.

**How it showed.** An `_append` with a new field of text was acknowledged, behind its index's costly backlog. The field was then declared a number, and the write was rejected.

**Cause.** To see that all writes had been applied, a gateway asked for the outcome of each shard's last one. That one may belong to another index, and overtake.
The planning of a restore, and the two checks that follow an upgrade or a recovery, asked in the same way.

**Fix.** It asks a replica for that very thing (`AwaitApplied`), for one index or for all.

**Test.** `CostlyTenantTest.aChangeOfTheCostlyIndexsMappingOvertakesNoneOfItsWrites` fails without the fix.

**Cost.** Such a change, and the order of any restore, get 503 until the backlog is applied.
