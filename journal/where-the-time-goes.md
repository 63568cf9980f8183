# Where the time goes at full size

**Question.** Searching and applying have been rebuilt since [the last run at full size](full-size.md), which had 468 cores of indexers and no witnesses. Does `storefront-peak.json` now hold on at most 400?
Where does the time go in each phase, and why are the last machines last? One machine cannot say what 40 writers cost the metadata, what a search of 13 partitions waits for, or what crosses zones.

**Second question.** At that load, what do a writer that dies in mid-switch, an indexer that loses its disk, and a lost zone cost?

A rehearsal of one partition's share on 20 machines comes first. It tests the scripts, and whether three copies of 8 cores are enough.
