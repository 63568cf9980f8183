# wrong-816: two differences that are bugs of OpenSearch

**Found by** a tester, a model, beside OpenSearch 3.5.

Both were reproduced, and shardlog keeps its answers. The manual lists them among the differences.

**A phrase within `function_score`.** In `pine desk oak pine red desk`, OpenSearch marks only the first two words for the phrase `pine desk`, also within `boosting`. Within `function_score`, even one with no function, it marks every `pine` and `desk`. For the phrase prefix `pine de` it then marks every `pine` and no `desk`. So it marks words that did not match, and leaves out one that did.

**A `boosting` within `nested`.** With a wildcard as `positive`, `match_all` as `negative` and a `negative_boost` of 0.25, every hit must score 0.25. On 120 documents OpenSearch gave that without a sort, and 1.0 with a sort and `track_scores`, in each of eight tries. On one document it gave 0.25 both ways. Its cause was not traced.
