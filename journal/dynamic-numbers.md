# A dynamic number keeps its value

**Problem.** The first value on any shard made a field `long` or `float`. A file with `24` and `24.99` got either by luck, and with `long` it lost its cents.
A `float` also made codes of 13 digits match each other.

| Option | Verdict |
|---|---|
| Always `double` | No. Codes of 19 digits, which loaded as `long`, would be rounded or refused |
| `double`, unless the first value needs a `long` | No. Ids that start at 1 and later have 19 digits would be refused: the order of writes still decides |
| One ordered 64-bit code for both | No, by counting: the longs beyond 2^53 alone take all but 2^54 of the codes |
| Every value in a column of longs and one of doubles | No. Whole numbers would be indexed twice |
| Keys of 128 bits in sorts and buckets | Not built. Exact everywhere, but it changes every collector |
| **Each value in the one column that holds it** | Chosen (b0c0dd5). A write costs what it did, filters ask both columns, and a field of whole numbers is exactly OpenSearch's `long` |

The mapping notes the first fraction, so that sorts and aggregations read both columns as doubles from then on. No write's outcome depends on that note,
so replicas need no barrier for it. The price: a field that has both fractions and codes beyond 2^53 filters exactly, but [refuses](bugs/wrong-1003.md) to sort or group those codes.
None of the options was timed.

A rejected document also fixed types, since its fields were proposed before its values were checked. A replica cannot simply refuse `[8, "XL"]`: another, with a newer
mapping, may have the field as text and accept it. So the proposal is text whenever no other type takes all of a document's values. That first made `1e400` turn its
field into text, which an existing test caught. Such a decimal is now refused under every type.

I first checked conditions before the mapping, so that a conflicting document adds no field. The comparison with OpenSearch generates documents that do both, and OpenSearch
maps first. So the walk comes first again, and only the proposal is skipped.

That let a replica with a newer mapping call a conflict a misfit, so the proposal is made again, as in OpenSearch ([the reading](readings/documents.md)).
