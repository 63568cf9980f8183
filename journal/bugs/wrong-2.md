# wrong-2: a rollback undoes other orders, and a repeat is not harmless

**Found by** the testers of the console, of stress and of the operator's tools, who were models.

| How it showed | Cause | Fix |
|---|---|---|
| Rolling back a canary of 2 shards moved 10, by hand or by the guard | A new plan took its origins from any earlier plan with the same target | Only an order for just the same shards and target does. The repeat of a finished one is done at once, so its guard undoes nothing |
| A second `rollback` undid another order | It chose the unfinished order, or else the latest | After a rollback it repeats that one, or asks for `--order` if another is unfinished |
| A repeated `switch` ended a pause | A resume could change the plan's pace, by which the command recognised it | The plan keeps its pace, and notes apart that its hold is lifted |
| A dry run promised a new canary | Only the command's real run looked for the plan | The gateway looks, for both |

**Where else I looked.** A repeat over HTTP or in the console, and the repeat of a paused order with no pace, ended a pause too; the gateway now finds those plans.
A `rollback` that met the guard's own would have taken the next order. The console's buttons always named their order.

**A wrong guess.** Taking origins only from unfinished plans looked enough. But a plain order is unfinished until the coordinator says otherwise, which can be after the
command has printed "Done", and the rollback of a finished order that was repeated would have moved nothing.

**Plans that 0.3.0 stored** kept their inherited origins, so a rollback after the upgrade still undid the earlier order. A shard that is in none of a plan's waves was on the target already, and now stays there.
Such a plan with no waves at all is a repeat or a subset of an earlier order, and nothing stored tells which, so its rollback is refused and points to `switch`.
A new tester found that a plan which had hurried a canary's order then left the canary on the target, with status 0. That is refused too, if the history shows an unfinished earlier order of the same size and target; the history keeps 200 events.
The tests are the last three of the cluster's `PlansTest`; they build the old form by hand. A plan that real processes of 0.3.0 had stored was rolled back rightly too.

**Tests.** Three more of the cluster's `PlansTest`, `PlanTest.resumingReleasesNoWaveWhileTheCanaryHasFallenBack`, the gateway's `PlansTest.theRepeatOfAPausedOrderFindsItsPlanAndSoDoesItsDryRun`, and `SteerCommandTest`.

**Cost.** A plan has two more flags, which old data reads as false. Logs of 0.2.0 replay by the old rule for origins.

**Left.** If another order has sent one of its shards to a third place, or back, the same command is a new order, with a new canary.
