# wrong-1501: a reload undid a change of the mapping

**Narrowed** before any release. **Found by** a model as tester, by reading, and shown on real processes.

**How it showed.** `PUT /ALIAS/_mapping` declared a `keyword` between an interrupted `load --replace` and its repetition. After the swap the field was dynamic `text`, and nothing said so.

**Cause.** The new index gets the mapping and the settings once, when the job is ordered. That may be a day before the swap.

**Fix.** The swap fails the job if the old index has since been given settings, options or a field that the new one lacks. Carrying them over would need the barrier that keeps a new field from overtaking a write.

**Test.** `ReloadTest.aDeclarationMeanwhileIsNotUndone`. The test after it shows that fields which writes make fail nothing.

**Left.** The metadata does not say whether a field was declared. So one that a write could have made, such as a plain `date`, or one of a type that a dynamic template gives, is still lost. So is a change that overlaps the swap. `ReloadTest.norIsOneThatAWriteCouldHaveMade` is expected to fail. Left to try: declare the missing fields in the new index before the swap.
