# wrong-472: five listed differences from OpenSearch had no good reason

**Fixed** in 0.6.0. **Found by** a model that compared the manual's differences with OpenSearch 3.5. [Differences that stay](../differences-that-stay.md) has the others.

| What differed | Cause | Fix |
|---|---|---|
| A boolean that a document repeats counted once, so the `sum` of `variants.stocked` was too low | Its column is a set of terms | `BooleanRepeats` keeps the repeats in a column of numbers |
| `2026/01/31` was mapped as text | Only ISO dates were detected | It is a date with OpenSearch's format, also under a template |
| A highlighted keyword was not normalised, and could be cut into fragments | Its normaliser was taken for an analyser | It is normalised first |
| A keyword's `null_value` of `42.50` was not `42.5` | It was read as a document's value is | It is read as a query's is |
| The whole number `-0` in a pattern or a query string was `0` | Only decimals kept their spelling | `SpellingNodes` keeps this one too |

**Tests.** `RepeatedBooleansTest`, and the index `slashed` in `typing.txt`, beside OpenSearch.

**Cost.** The first two hold only in an index that 0.6.0 created, or replicas would differ. A field whose first value is `2026/01/31` now rejects what is no date, as in OpenSearch. `load` still makes it text. A repeated boolean takes a number's room.
