# hang-2730: a stock client with several hosts fails at a repeated deletion

**Fixed** before any release had it. It came with [loss-1](loss-1.md)'s dating by connection. **Found by** a tester, a model, on real processes.

**How it showed.** `opensearch-py`, with four or more hosts and its default retries, deleted and created an index, rested 2 s, and did so again. The second deletion threw 503 `overtaken_exception`.

**Cause.** Each resend went to the next host, whose connection had been as idle as the first, and was refused too. `RepeatedDeletions` took one more of the four tries.

**Fix.** Either refusal leaves a note in the metadata, and is answered once the running gateways have it. For 10 s, an equal order that arrives after the note on a reused connection is dated by it (`Order.Refusals`).
So the first resend passes at any node, and no copy passes after that one. The notes are those of `RepeatedDeletions`, so this needs no new format.

**Cost.** A refusal takes one more commit. Of two late copies on reused connections, the second passes for the first's resend if it arrives after that refusal and within 10 s: the node receives the same from a client that resends. Copies on connections that were opened for them are all refused, as before.

**Tests.** `LateRequestsTest.aResendMayTakeAnotherIdleConnectionButNoCopyMayFollowIt` and `copiesThatArriveTogetherOrFarApartDoNotPassForEachOthersResend`.
