# wrong-1701: a field that was declared during a reload failed it once it was used

**Fixed** before any release. **Found by** a model as tester, by reading the fix of [wrong-1501](wrong-1501.md), and shown on real processes.

**How it showed.** The manual says that new fields are carried over. But one live write with a value for a new `keyword`, `float`, `geo_point` or `nested` failed the job at its swap.

**Cause.** Fields were carried over only by the swap. The repeated write had made a dynamic field by then.

**Fix.** Before `WriteFollower` sends a round, it waits until both indexes have applied their writes, and gives the new one the fields that it lacks.

**Its price.** A round with writes now needs the metadata, and waits for the old index's backlog.

**Test.** `ReloadTest.aLaterWriteIsIndexedByTheFieldThatWasDeclaredForIt`.
