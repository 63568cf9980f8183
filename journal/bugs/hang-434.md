# hang-434: a replay stalled on rejected sets that name many fields

**Fixed** in 0.6.0. **Found by** a tester of the operator's tools, a model. It was a rest of [hang-311](hang-311.md), and no release had it.

**How it showed.** An index got 3,000 fields in 100 steps, and 0.5.0 rejected 50,000 dotted sets of random ones. After the upgrade every search got 503 for over 200 s.

**Cause.** `MappingVersions` kept 48 copies of the mapping. Sets of different fields bisect along different paths, so most records copied it again.

**Fix.** A past version is a view of the latest, which looks up only the fields that a record names.

**Test.** `LaterMappingTest.norDoThoseThatNameFieldsOfManyVersions`.

**Cost.** A round with such a rejection goes through the index's fields once.
