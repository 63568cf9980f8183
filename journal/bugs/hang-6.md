# hang-6: retries multiply their own work

**Fixed.**

**Found by** the testers of the log and the object log, the stress tester and a reviewer (models).

**How it shows.** A takeover starts another tail repair each second. Failed listings turn 20 MB of log into 1.3 GB of packs. On a narrow link no upload ends.

**Cause.** `Takeover.ask` repeats a seal that is still repairing. `Compactor.round` stores a new pack whenever `VerifiedPuts` could not check the last. `S3Bucket.TIMEOUT` is fixed.

**Fix.**

- A node runs one repair for each segment (`TailRepairs`). A later call joins it, or takes its place if a step has had no answer for three times what the last ones took, and at least 0.5 s.
  With a fixed 0.5 s and a timeout of 2 s, a tester saw a broker with an fsync of 0.7 s write 617 MB for 200 MB of log. All shards' repairs onto the same brokers now share a window (`RepairPace`), and a broker stores each block once (`RepairIntake`).
- A pack whose put, listing or read-back fails repeats that step under the same key, until its segment is dead or appends need the link.
- A GET goes on while its bytes keep coming, so a narrow link condemns no snapshot. Buffers hide a PUT's progress, so a large one gets longer after one has run out of time while the store answered other calls (`PutPatience`).
  The bundled store's processes use the same class between themselves (`ReplicationTest.aLargeObjectGetsThroughANarrowLinkBetweenNodes`), and so does the simulated bucket. `NarrowLinkTest` and `FailingCallsTest.aPackGetsThroughALinkThatIsTooNarrowForItsTimeout` fail without this. It costs one or more failed attempts to learn the link, and a large PUT that hangs just then is given up later.
- A service lets fewer bytes be on their way after a large upload has failed slowly (`UploadWindow`).

**Wrong guess.** I first meant to lengthen the timeout with the size. That does not help against a store that gives a slow request up itself, and delays recovery from a silent one.
The window at first shrank for every slow failure, and a tester showed that one hung PUT in ten then stopped all writes for 10 s. It now stays if as many bytes went through quickly meanwhile.

**Test.** `BrokerSealTest.aTailThatIsAskedForAgainAndAgainIsRepairedOnce`, `aTailThatIsAskedForAgainAndAgainIsRepairedOnceOntoASlowBroker` and `aRepairThatIsSentAgainIsStoredOnce`, and two tests in `FailingCallsTest`. Each was seen to fail without its fix.

**Cost.** After an outage, large uploads start with a small window, which doubles with each round. A pack that cannot be checked holds up the other packs of its round. Not measured.
