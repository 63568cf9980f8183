# wrong-10: `load` typed a file without regard to the index

**Found by** the testers of stress and of clients, who were models. A second file's `012345` became 12345, `1.299` a fraction and `20260203` a moment in 1970. With a `write` token, cents were dropped with status 0.

**Cause.** A column's type came from the file alone, and the index then coerced the text. A 403 for the mapping counted as no fields. Numbers were never declared, so an object in another row could win the race to be mapped.

**Fix.** The mapping is read first. A cell of CSV is written as its field's type, and its row is rejected if the field would change its meaning. `GET /_log/mappings/NAME` shows a `write` token the fields that it writes to.
Objects are declared, and so are numbers that are objects in other rows.

**Not chosen.** Opening `GET /INDEX` to `write` tokens, which would list every index and alias. Probing with declarations, which makes fields.

**Found after the fix,** by another tester: `12,10` in a field of whole numbers, `20260203120000` as a date, and codes like `12E3` are now rejected too. A load whose new field another writer maps
first now stops before it sends anything. That has no test in the repository.

**Tests.** `MisreadingTest.aCellIsTypedByTheIndexOrRejected` and `aNumberThatIsAnObjectInOtherRowsIsDeclared`; `AliasesTest.aTokenThatOnlyWritesSeesTheFieldsThatItWritesTo`.

**Cost.** One more route. `load` reaches the cluster before it reads the file. A zero-padded quantity is now rejected by a field of numbers.

**JSON was missed.** A later tester, a model, loaded `"012345"` and `"20260203"` from JSON into fields of numbers and dates, with status 0. `Misreadings` now judges both formats, at any depth.
A number of JSON in a field of dates is rejected only if it has 5 to 10 or 14 digits, since the others may be milliseconds. `MisreadingTest.aValueOfJsonThatTheIndexWouldMisreadIsRejected` shows it.
