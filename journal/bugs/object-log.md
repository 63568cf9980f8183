# Bugs in the object log

- A pack was deleted when its first and last segments were dead, which lost a living one between them once drains let segments die out of order. The cluster simulator found it (1 seed in 500) before drains landed; `CleanupTest.aPackStaysWhileASegmentBetweenTwoDeadOnesLives`.
