# wrong-400: a paused replica made a live scroll answer 404, and skip that page

**Fixed** in 0.6.0. **Found by** a tester of the core, a model, by reading and then on real processes: 4 of 32 scrolls across a pause of 13 s.

**Cause.** The cursor moved in one message. If that got no answer, a 503 could have skipped the page, so the gateway said 404. The message landed when the indexer woke, and a client that asked again went on without the page.

**Fix.** `ScrollCursors` first reserves the page, which moves nothing. If that is not confirmed, the client gets a 503 and the gateway frees the page once the home answers. Otherwise the client gets the page, and the gateway moves the cursor, however long that takes. Other requests wait while a page is reserved.

**Not taken.** A page's number in the id. A script that keeps sending its first id, which works on OpenSearch, would loop for ever.

**Tests.** `ScrollTest`: `aPageCanBeAskedForAgainIfItsHomeFellSilentAsTheCursorMoved` and `aPageIsNotRepeatedWhileItsHomeHasNotHeardThatItWasGiven`.

**Cost.** One more round trip for each page, not measured. A gateway that dies between the two steps ends the scroll: 503 for a minute, and then 404. Before, that page was skipped in silence, as one still is that is lost on its way to the client.
