# hang-711: small rests of hang-304

**Open in part,** like [hang-304](hang-304.md). **Found by** a tester, a model, on real processes.

**Fixed.** A refresh that matched no index waited for every index. `CostlyTenantTest.soDoesARefreshThatMatchesNoIndex` fails without the fix. Such a refresh still waits while a logged write may have yet to create its index (`Creations.areComplete`), as it must.

**Open.** The rejections of a name that was deleted behind a backlog get 503 until the drop's turn, since only then are the old ones forgotten. `CostlyTenantTest.soDoesAListOfRejectionsAfterADeletion` is expected to fail. Leaving out that name's rejections below the drop was not tried.

**Not traced.** 14 of 71 fresh searches got 503 on three busy cores. That has no test that fails: work takes no simulated time, and `aFreshSearchWaitsForNoOtherIndexsPendingText` passes.
