# hang-2008: with 45,000 aliases a swap takes 5 s, and other writes wait 3

**Open. Found by** a tester, a model, on real processes.

**Cause.** `NameChange.gettingOwnTerms` decodes every alias, several times for each change, on the loop.

**Test.** `ManyAliasesTest` is expected to fail.
