# hang-21: on a narrow link, Java clients resent what they were still sending

**Found by** a tester, a model, as a lead: of 24 clients with 12 MB each on a link of 200 Mbit/s, 12 had no answer after 30 s with the link full. A fixer, also a model, showed it in the simulator. J1, B11.

**Cause.** A message timed out after 3 s whatever its size, so its copy queued behind it. After 12 s its answer was no longer heard. Once the queue was that long, every answer came too late.

**Fix.** Both timeouts also allow for sending at 1 Mbit/s: the first for the oldest open message to that writer, and the second for all that is unanswered.

**What it broke.** A tester, a model, found that this allowance outlasted a producer's patience, by 8 s for each MB. The patience is now looked at after each timeout, also for calls that wait behind other producers (`theTimeThatIsAllowedForSendingDoesNotOutlastThePatience`).

**The same mistake elsewhere.** On a link of 3 Mbit/s `load` gave up on its oldest batch after 60 s, while others got through. It now counts from the last acknowledgement of any write (`StallWatchTest`).

**Test.** `BacklogTest.whatANarrowLinkIsStillCarryingIsNotSentAgain`.

**Cost.** A lost message of 1 MiB is resent after 11 s and not 3, unless its connection breaks, its shard moves or a detour is found first.

**Left.** A client with less than 1 Mbit/s can still flood its link. A link that is silent for long is also tried by a detour, which sends its open messages once more.
