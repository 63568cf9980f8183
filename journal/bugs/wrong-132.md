# wrong-132: a phrase suggestion of three words scores otherwise than in OpenSearch

**Found by** a model that sent shops' requests to a cluster and to OpenSearch. One score was 3% off, and a case made for it 35%. That could change the order of suggestions. No release had it.

**Cause.** The backoff divided the count of three words by that of their first two. OpenSearch divides by that of their last two. The first guess, that its segments made the difference, was wrong.

**Fix.** `LanguageModel` does the same.

**Test.** The last request of `ranking.txt`.
