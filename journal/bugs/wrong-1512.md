# wrong-1512: a token with only `operate` could read every document

**Fixed** in 0.7.0, before any release had it. **Found by** a tester, a model, by reading the code, and shown on real nodes with two MinIO servers.

**How it showed.** Its get was refused with 403. But it could order a mirror to a bucket of its own, and a cluster that was promoted from there answered that get.

**Cause.** `PUT /_cluster/mirror` asked for `operate` alone, although no right implies another.

**Fix.** It needs `read` too, and `write`, since the copy has the hidden fields.

**Test.** `TokensTest.aMirrorDoesNotLetAnOperatorRead`.
