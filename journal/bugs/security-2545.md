# security-2545: an error about a bucket's file quoted part of its secret

**Fixed** in 0.8.0. **Found by** a tester, a model, from another's reading, and shown on real processes.

**How it showed.** For `keys: {access_key: a, secret_key: ab,REST}`, `mirror --to` printed `'keys.REST' is not a known key`.

**Cause.** An unknown or repeated key was always quoted, and a slip in YAML makes a key of a value.

**Fix.** No unknown key within `keys` is quoted. Elsewhere one is quoted only if it has the characters of a key.

**Cost.** Those errors say less. **Test.** `ConfigurationTest.aSlipBesideABucketsSecretDoesNotQuoteIt`.
