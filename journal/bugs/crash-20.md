# crash-20: a template with a long name of a setting stopped the writer

**Found by** a tester (a model), by reading the code, and then on real processes.

**How it showed.** A template with the setting `analysis.filter.a.b.c.d.e.type` was accepted. The first write to an index that it matched stopped the writer.

**Cause.** A name may have eight parts. The template was stored with `index.` before each, and was checked again when it was used, now with nine.

**Fix.** The limits on a name leave out that prefix.

**Test.** `DeclarationsTest.aTemplateWhoseSettingsAreAtTheirLimitsCreatesItsIndex`.
