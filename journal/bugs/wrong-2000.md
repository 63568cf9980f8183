# wrong-2000: a scroll skipped pages in silence

**Fixed,** from level 6; the Java client's part at once. **Found by** a tester, a model, on real processes.

**How it showed.** With no fault, the Java client hedged `GET /_search/scroll`, and each second copy took a page. A stock client that resent a request whose answer was lost got 400 of 500 documents, all with 200.

**Cause.** A scroll had one id, so a resend looked like a request for the next page. The gateway could also drop a page that was ready for a 429, when it had no room for the answer, after the cursor had moved.

**Fix.** The Java client sends a scroll's requests once. A scroll's page is never dropped. Each later page's id has its number, and the home keeps where the last page began. So the id before the newest gives that page again.

The first id is the hard part. Scripts that keep sending it work on OpenSearch, and worked on 0.7.0, and their second request is just what a resend looks like.

| Option for the first id, when it comes again | |
|---|---|
| Give its page again | Such a script loops for ever, or stops at its total with one page many times |
| Refuse it | Always right, but ends every such script |
| **Give the next page, and fail once it shows that one may be lost** | Taken |

`ScrollTurn` has the rule. A client that sends a numbered id afterwards had lost a page, and gets 404. If the scroll ends first, the empty page is given only to a client that has shown its habit:
it sent the first id on the connection that carried the last answer, or five times. A request with a proxy's headers shows nothing by its connection.

**Cost.** A lost answer to the second page ends the scroll. A script that keeps the first id, with a new connection for each request, gets a 404 in place of the empty page if it has two to four pages.
Pages that wait for slow clients count among the memory of requests, not of reads.

**What is left.** A client that keeps the first id and resends still skips a page, since its requests do not differ. So does one that loses the second answer of a two-page scroll behind a proxy that pools connections and adds no header, or loses it four times running.

**Tests.** `ScrollTest.aLostAnswerSkipsNoPageInSilence`, `aClientMayKeepSendingTheFirstId`, `HttpApiTest.aScrollsRequestIsSentOnce`.
