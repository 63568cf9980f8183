# hang-234: a mirror that was behind starved itself, and readers at the tail

**Found by** a tester, a model. With 8 partitions on one indexer, 100,000 changes took 50 to over 63 s, and the newest change up to 20 s.

**Cause.** `ChangeClient` retried the indexer's 429 for 10 s, while it held one of the gateway's 32 turns. Readers of the four running replays got no turn, so those were evicted as idle. Reads from memory and exports' pages waited for the same turns.

**Fix.** The 429 goes to the reader at once. Half of the turns are for replays, and half for memory and exports. The case then took 7 s, and the newest change under 0.1 s.

**Wrong guess.** A turn for each call to a replay, in place of one for the whole wait, was written and taken back before it ran: a page that nobody awaits may be pushed out before its reader returns.

**Test.** `LaggingFeedReaderTest`.

**Cost.** A reader beyond four replays sees 429 where it often only waited. Each kind of read has 16 turns, not 32.

**Left.** Readers of a replay that is still fetching its base can hold all 16 turns, for 10 s each. That delays other readers who are behind, and with over four partitions on an indexer their replays can still be evicted meanwhile. This is from reading.
