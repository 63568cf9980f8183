# wrong-2010: a slow log's threshold such as `1.5s` did nothing

**Fixed. Found by** a tester, a model, on real processes.

**Cause.** Any text was stored, and one that was no time was never reached.

**Fix.** `SlowLogSettings` refuses it, as OpenSearch does, for a new index, a change of settings and a template. Stored settings and exports are not checked, so that they still open.

A tester, a model, found that the fix also refused `-1ms`, which OpenSearch takes for "never". It is taken again.

**Cost.** A threshold that 0.7.0 stored in such a form still does nothing, until it is set again. **Test.** `features.txt` of `PlacesDifferentialTest`.
