# wrong-12: a `set` left other spellings of what it replaced

**Found by** the tester of clients, a model. `set {"stock": null}` left `stock.berlin`, which `load` makes from CSV, so the product stayed in stock.

**Cause.** Paths were followed only if the patch had a dotted name or an object, and then only to the first value found.

**Fix.** Version 3 of the rules. A `set` finds every spelling of each path that it names, keeps one, and removes what lies below a value that is no object. Records keep the version that they were logged under, so earlier ones replay as they did.

**Where else I looked.** An `add` to a value that is spelled twice still changes the nested one, since dropping the other would lose a number. OpenSearch's update takes a dotted name as a key of its own, and still does here.

**Tests.** `EffectsTest.aSetLeavesNoOtherSpellingOfWhatItReplaces` and `aSetThatWasLoggedUnderEarlierRulesReplaysAsItDid`.

**Cost.** New records carry rules that 0.3.0 does not know. A `set` looks at its nested names once more; not measured.
