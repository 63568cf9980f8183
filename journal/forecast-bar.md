# Foretelling the last hit

**Problem.** A search rules matches out by the last of its best hits so far. That bar starts low and rises with the logarithm of what has been seen, so most scores are worked out in the first tenth of the documents, for hits that are displaced later.

**The choice.** If 18 hits are spread evenly, the first 1.4% of the documents are unlikely to hold three of them. So the third best seen there is taken as the bar (`Forecast`). If the last hit does not pass the tightest such bar, the search ranks again without one.
The answer is therefore the same. It serves scores, numbers and the order of ties alike.

Hits are not spread evenly if a catalog was loaded by category, or is sorted by age. `ForecastHistory` then stops forecasts for that index, so that about one search in 16 ranks twice at worst.
Weighing segments by their likely matches would be wrong less often, but would open every segment's matcher before the first is used. It was not built.

| Share of a profile, % | Before | After |
|---|---|---|
| The storefront's mix: scoring and keeping the hits of text searches | 9.0 | 5.9 |
| Ruling out | 7.6 | 7.4 |

Those are single profiles of `PartitionBench`; [the timings](search-under-writes.md) gained about 5%. The guess had been that scoring would fall by two thirds. What is left are the matches of small segments, which are scored unscreened, and documents with two words, whose bound is loose at any bar.
The same build lets a `bool` of words within a `dis_max` count its words as it scores them, where it used to match them first. Neither was timed alone.
