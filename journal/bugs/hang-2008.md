# hang-2008: with 45,000 aliases a swap took 5 s, and other writes waited 3

**Found by** a tester, a model, on real processes.

**Cause.** The metadata keeps aliases by alias. To learn an index's aliases, its term, or which names are indexes, `NameChange` decoded every name, and a request is planned up to five times, on the loop. Every writer and gateway then decoded them all again for the new version.

**Fix.** `SeenValues` tells which values differ from those of the last state. With it, a gateway's one `AliasIndex` answers by index, for `NameChange` and `PrimaryTerms`, and `AliasHistory` renews only the aliases that a change touches. A pattern of indexes reads the list of indexes, not that of names.
In the tester's case, on busy cores, swaps took 1.5, 0.9 and 0.6 s, and the longest write 0.6 s.

**Cost.** A map entry for each name and each past, in every `AliasHistory` and `AliasIndex`. The gateway's second copy of the aliases has gone.
Each version still takes a walk over the keys and a copy of the map, and a producer downloads all aliases again. A change by query, and the planning of a job, still decode every alias once.

**Tests.** `ManyAliasesTest`. Its count of a swap's work now begins with an `AliasIndex` that has seen an earlier state, as a gateway's has.
