# crash-570: a first write under a template of 0.5.0 stopped its writer

**Found by** the tester of [wrong-333](wrong-333.md)'s fix, a model, on real processes. That fix caused it.

**Cause.** A stored template is parsed again for each new index. This one copied to a field with a `null_value`, which is now refused, and nothing caught the refusal.

**Fix.** Such a template makes indexes that read values as 0.5.0 did. One that cannot be read at all stops only the first writes to its own indexes.

**Test.** `EarlierTemplatesTest`.

**Cost.** Those indexes give a copied null no `null_value`, and read dates the old way, until the template is changed.
