# security-2000: a token without `write` unhid every hidden field by a reindex

**Fixed** in 0.8.0. **Found by** a tester, a model.

**How it showed.** A token with `operate` and `read` reindexed an alias into an empty index that hid nothing, and then read the hidden values.

**Cause.** `_reindex` compared what the two indexes hide, and `JobPlanner` did not.

**Fix.** `HiddenCopy` makes that comparison for both. Hiding the same paths is not enough, since a field that is stored, or has a column, shows in a search.
So without `write` the target must also map those fields, and the objects around them, as the source does, and make new fields by the same rules. A restore and a reload copy the mapping.

**Cost.** Any other reindex of such an index needs `write`.

**Left.** The check is made when the job is ordered. If the source begins to hide fields while the job runs, the new index still shows them.

**Test.** `HiddenWordTest` plants a word, orders four such reindexes, and calls every route with three sets of rights.

**Checked by** a tester, a model, who read that a new `geo_point` or `completion` would make hidden members such as `at.lat` searchable. `HiddenCopyTest` showed it, and such fields now count as objects do.
