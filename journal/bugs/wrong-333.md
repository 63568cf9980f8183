# wrong-333: a copied null got no null_value

**Fixed** in 0.6.0. **Found by** a tester, a model, beside OpenSearch 3.5.

**Cause.** `DocumentWalker` gave a null to no target of `copy_to`, so the target's `null_value` did not find the document.

**Fix.** `Mapping.copiesOfNull` names the targets. The walk and `NestedObjects` give them their values, and `Cut` counts such a null as text, so an update that adds or removes one indexes the document again.

**Tests.** `PairedFeaturesTest.aCopiedNullGetsItsTargetsNullValue`, and `CopiedValuesTest`. `LaterMappingTest.anEarlierReleasesIndexCopiesNoNull` guards old indexes.

**Cost.** An index from before 0.6.0 keeps its values until it is reindexed, or its replicas would differ. In a newer one, a template or a later field cannot copy to a field with a `null_value`, just as it cannot have one: a null makes no field, so a replay would index the nulls that came before it.
