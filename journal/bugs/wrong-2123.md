# wrong-2123: in a point in time, `now` stayed at its opening

**Fixed. Found by** a tester, a model, on real processes beside OpenSearch.

**How it showed.** An offer that had ended still matched `until > now`. The same tester saw that `gt` overruled a later `include_lower`, where OpenSearch goes by the last.

**Cause.** Every search of a pin was parsed at the pin's time, which is right only for a scroll's pages.

**Fix.** A point in time's searches take their own time. A range goes by its last option.

**Cost.** As in OpenSearch, pages that are scored by `now`, or by a `random_score` without a seed, may not fit together.

**Tests.** `ScrollTest.eachSearchOfAPointInTimeHasItsOwnNow`, and `features.txt` of `PlacesDifferentialTest`.
