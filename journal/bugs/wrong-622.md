# wrong-622: `stored_fields` showed a nested field on the root

**Fixed.** **Found by** a tester, a model, on real processes.

**Cause and fix.** `SourceField.parse` took every stored path. It now takes those of the hit's own level.

**Test.** Requests at the end of `typing.txt`, which OpenSearch answers too.
