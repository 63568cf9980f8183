# hang-4: a backend that is full of open segments never recovers

**Open. No fix was tried.**

**Found by** the testers of the log, of the object log and of the record of requests (models).

**How it shows.** A load fills the brokers or the bundled store before a segment has ended. No retention frees them.

**Cause.** Cleanup needs a roll and a new checkpoint, which a full backend refuses.

**Test,** expected to fail: `FullOfOpenSegmentsTest`.
