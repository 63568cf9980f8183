# hang-711: small rests of hang-304

**Fixed,** but for what was not traced. [hang-304](hang-304.md) stays open. **Found by** a tester, a model, on real processes.

**Fixed.** A refresh that matched no index waited for every index. `CostlyTenantTest.soDoesARefreshThatMatchesNoIndex` fails without the fix. Such a refresh still waits while a logged write may have yet to create its index (`Creations.areComplete`), as it must.

**Fixed later.** The rejections of a name that was deleted behind a backlog got 503 until the drop's turn, since only then are the old ones forgotten. Lists and counts now leave out that name's rejections below the drop. Nothing that is stored changes.
`CostlyTenantTest.soDoesAListOfRejectionsAfterADeletion` and `thatListHasOnlyTheRejectionsOfTheNewIndex` were seen to fail first. It was not run on real processes.

**Cost.** Until the drop's turn, a count of all rejections reads the pages that several indexes share.

**Not traced.** 14 of 71 fresh searches got 503 on three busy cores. That has no test that fails: work takes no simulated time, and `aFreshSearchWaitsForNoOtherIndexsPendingText` passes.
