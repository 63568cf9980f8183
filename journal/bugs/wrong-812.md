# wrong-812: an external version over 9.2e18 got 400

**Found by** a tester, a model, beside OpenSearch 3.5.

**Cause.** The gateway had a limit that no document stated, which left room to count on.

**Fix.** Any long from 0 is taken. A plain write leaves the greatest version as it is. In OpenSearch it overflows to the least long, which is its own bug; here a negative version stands for no document.

**Cost.** No format changes. At 2^63 - 1, a version no longer tells writes apart. No HTTP request to an earlier release could log that version, so the rule is not tied to the release of a record.

**Test.** `DetailDifferentialTest.anExternalVersionCanBeAnyLongAndNeverTurnsNegative`, which failed without the fix.
