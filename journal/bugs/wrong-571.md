# wrong-571: after the upgrade, an unchanged mapping was refused as a change

**Fixed** in 0.6.0. **Found by** a tester, a model. No release had this.

**How it showed.** An index of 0.5.0 had a keyword with `"null_value": 42.50`. The same body to `PUT /INDEX/_mapping` got 400.

**Cause.** Since [wrong-472](wrong-472.md) that number is read as "42.5", and the stored field has "42.50". Likewise `-0` in a numeric field was stored as "0".

**Fix.** `MappingJson.withStoredNullValues` takes a number for the stored value if its earlier spelling is that value. The stored field does not change, so replays index what they did.

**Test.** `DeclarationsTest.aNumberRestatesTheNullValueThatAnEarlierReleaseMadeOfIt`.

**A wrong guess.** The first try also covered multi-fields, which take no `null_value`.

**Cost.** The number `42.50` also restates a field that was declared with the string "42.50".
