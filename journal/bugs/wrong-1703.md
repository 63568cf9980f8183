# wrong-1703: a reload undid a declaration that overlapped its order

**Fixed** before any release. **Found by** a model as tester, on real processes, with `load --replace` under a feed that declared fields.

**How it showed.** One acknowledged `geo_point` of 179 new fields was an object of two numbers after the swap. With four clients that did nothing but declare, 5 of 40 reloads lost a field.

**Cause.** The order copies the mapping when it is planned, and `LaterFields` counts from when it is committed. A change in between was in neither.

**Fix.** The order's commit expects the version of the mapping that it has copied, and is planned again otherwise.

**Test.** `ReloadTest.soDoesOneThatOvertakesTheOrdersCommit`.
