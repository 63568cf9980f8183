# wrong-2102: a rejected document decided a field's type

**Found by** a tester, a model.

**How it showed.** A document with 10,001 nested objects got 400, but its `size: 42` was mapped, and a later `size: "XL"` was rejected. So it was with a term over 32,766 bytes, and with a value that did not fit the field which a dynamic template made for it.

**Cause.** The limits were checked only once a document's fields were all mapped, and its values were checked against the guessed types, not the templates' ones.

**Fix.** A write that lacks fields is first judged against the mapping as it would be with them (`GrownMapping`). If that rejects it, it proposes none. In its turn, and once no earlier write claims those fields, a replica commits a stretch of `Shortages` over its position,
which keeps all later fields from it. The commit conflicts if any field has come meanwhile. So every replica and replay rejects it, whatever type a later write chooses. It holds from `LogRecord.MISFITS_RULES` on.

**Options that failed on paper.** Rejecting at once is wrong: another write may make `n_left` text, and a replica that has heard of that takes the document. Mapping only the offending field still lets the rejected document choose a template, by `match_mapping_type`.

**Cost.** A write with new fields is checked and analysed up to three times. Such a rejection takes a commit of the metadata, which those of a shard share ([hang-2361](hang-2361.md)).
Stretches merge while no field is added. If the index's templates change afterwards, a replay may give another reason for the same rejection.

**Tests.** `MisfitsTest` and `MisfitsInBulkTest`.
