# wrong-1521: the usual sort by distance took the earth for flat where OpenSearch does not

**Fixed before its release.** **Found by** a tester, a model, with random searches beside OpenSearch 3.5.

**How it showed.** With `"distance_type": "plane"` and no other option, distances and the order of hits differed. A point 263 km away, across the date line, came first there and was not among the first ten here.

**Cause.** OpenSearch leaves a sort to Lucene if it has one origin, rises, takes the nearest point, counts meters and is not nested. Lucene always measures along the globe. The only test of `plane` had two origins.

**Fix.** `Origins.parseSort` ignores `plane` in that case too.

**Test.** The last requests of `places.txt`, in `PlacesDifferentialTest`.
