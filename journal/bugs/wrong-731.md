# wrong-731: after `recover`, a roll's records changed their segment

**Fixed.** **Found by** a tester, a model.

**How it showed.** On brokers, records that were read during a roll in doubt named the old segment after `recover`, even on an idle shard.

**Cause.** `EpochJoin` let the next segment win a tie only if both had equal placements. A survey of brokers gives a known segment its real placement, and an unknown one holders without incarnations.

**Fix.** The segment's own `Origin` says whether it was opened in its predecessor's place. The join no longer looks at a survey's placements.

**Test.** `RollTest.aRebuildFinishesARollThatItsSurveyPlacesOtherwiseThanTheOldSegment`.

**Cost.** None. The limit of [hang-7](hang-7.md) stays: an old segment that reaches further keeps its records.

**Rejected on paper.** Comparing the brokers' names: if only two hold the new segment, a survey may name any third.
