# wrong-2311: a `range` with a null beside a bound of the same end

**Fixed. Found by** a tester, a model, on real processes beside OpenSearch. It is the rest of [wrong-2123](wrong-2123.md).

**How it showed.** `{"gt": null, "from": 2}` matched 2, which OpenSearch leaves out. `{"gt": 2, "gte": null}` matched only what is over 2, where OpenSearch matches all.

**Cause.** Nulls were passed over. In OpenSearch the last option decides, even if it is null.

**Fix.** A null `gt` or `lt` makes its end exclusive. A null after a bound of the same end is refused by name.

**Rejected.** Dropping the bound as OpenSearch does: a deletion by query that worked would then take every document.

**Cost.** A program that sends such a null gets 400, and has to leave it out.

**Tests.** `RequestsTest`, and `features.txt` of `PlacesDifferentialTest`.
