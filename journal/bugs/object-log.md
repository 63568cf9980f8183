# Bugs in the object log

- A pack was deleted when its first and last segments were dead, which lost a living one between them once drains let segments die out of order. The cluster simulator found it (1 seed in 500) before drains landed; `CleanupTest.aPackStaysWhileASegmentBetweenTwoDeadOnesLives`.
- A writer that had been cut off distrusted every service for 3 s after its return. It sent its seals to others, which fenced the healthy holders on its word: all six outside a returning zone, within 80 ms. Runs on many machines showed it. A service now asks the holder before it fences. `PlacementTest.aNodeThatIsCutOffFromALiveServiceDoesNotGetItFenced` holds it.
- A writer whose messages were refused sent its whole backlog again after each pause: 11 times the bytes, which kept an overloaded service overloaded. A run that never recovered from a stall showed it. The link now shrinks its window. `CostTest.aWriterThatWasRefusedSendsItsNextBacklogLittleMoreThanOnce` holds it.
- Reads could load 128 whole objects at once, up to 1 GiB that no budget counted. A collector's log showed a full heap while a reader caught up. `CostTest.aReadLoadsFewWholeObjectsAtOnce` holds it.
