# wrong-851: a change of a template was refused for its own effect

**Fixed.** **Found by** a model, by reading the callers of `MetadataClient.commit`, and shown in the simulator.

**How it showed.** The metadata's answers were lost for 3 s. `DELETE /_index_template/old` deleted the template and said 404. `PUT /_index_template/new?create=true` created it and said 400, "already exists".

**Cause.** `Replanner` planned again after any transient failure, also one that left the commit's outcome unknown.

**Fix.** It resends the same command for the rest of the request's time, and the leader knows a copy. If the outcome stays unknown, the request gets 503.

**The other callers.** A commit that may have landed fails as `UNKNOWN`, also when only the fetch of the new state or the search for a sponsor fails.
`NameChanger` ends its request then. The endpoints for consumers, producers and tokens commit once, and pass the failure on. They were read, and the first two are in the test.

**Cost.** A change of a mapping, settings or a template can get 503 where a second plan would have succeeded.

**Test.** `LostCommitAnswerTest`. Its two cases for templates failed first.
