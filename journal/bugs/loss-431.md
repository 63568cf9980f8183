# loss-431: a resumed load counted a row that its index had rejected

**Found by** a tester, a model, on real processes.

**How it showed.** Today's catalog was loaded over yesterday's, and one row passed a limit of analysis. The load was killed and run again. It exited 0, and the document kept its old price. `--dry-run` passed that file too.

**Cause.** `DryRun` had only part of the replicas' checks, and a resumed load judged the earlier rows by it. Its other check, that each id exists, was met by yesterday's document.

**Fix.** `DryRun` runs the replicas' own `Edit` and limits of analysis (`TrialWrite`). For causes that no client can foresee, such as a full shard, a resumed load also reads the index's rejections, and starts over if one names a row that seems sound.
The dry run of an export goes by the index's mapping if there is one.

**Tests.** `LoadByMappingTest.theLimitsOfAnalysisHoldInADryRunAndForAnExportOfAnotherMapping`, and `ResumedLoadTest.rowsWithARejectionOnRecordAreLoadedAgainThoughTheirIdsExist`.

**Cost.** A dry run or a resumed load runs the index's custom analysers. Another writer's rejection for one of the ids makes a load start over, and so do over 100,000 rejections.
