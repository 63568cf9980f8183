# hang-32: one costly `_source` filter held up other requests

**Fixed.**

**Found by** a model's reading. Its fixer reproduced it on real processes, with 256 long patterns and a document of 5,000 long paths. Another index's update then got a 500, and beside four such gets another had no answer in 20 s.

**Cause.** Every pattern was tried on every member of every document, with no bound. Updates share one thread for that, gets four or the gateway's loop, and searches their lanes.
The 7 s of an update's filtering were checked only between documents.

**Fix.** `SourceFiltering` serves one request. It matches each distinct path once, counts the work, and refuses past a second's or a few (4 to 6 s for the worst patterns, on busy cores): a get or a search with 400, and an update by leaving out its source.
A get with a costly filter never runs on the loop. Filters of up to 16 plain paths are not counted.

**Tests.** `SourceFilteringTest`. It needs the new class, so only the script on real processes was seen to fail before.

**Cost.** A new limit. The most patterns, of usual length, still fit the widest index. A get with a star in its filter changes threads twice. Speed was not measured.

**Left.** Each such request still takes those seconds, so many at once slow the others, as any overload does.
