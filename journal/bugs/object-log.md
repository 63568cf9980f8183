# Bugs in the object log

- A pack was deleted when its first and last segments were dead, which lost a living one between them once drains let segments die out of order. The cluster simulator found it (1 seed in 500) before drains landed; `CleanupTest.aPackStaysWhileASegmentBetweenTwoDeadOnesLives`.
- A writer that had been cut off distrusted every service for 3 s after its return. It sent its seals to others, which fenced the healthy holders on its word: all six outside a returning zone, within 80 ms. Runs on many machines showed it. A service now asks the holder before it fences. `PlacementTest.aNodeThatIsCutOffFromALiveServiceDoesNotGetItFenced` holds it.
