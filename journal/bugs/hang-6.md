# hang-6: retries multiply their own work

**Partly fixed; two parts are open.**

**Found by** the testers of the log and the object log, the stress tester and a reviewer (models).

**How it shows.** A takeover starts another tail repair each second. Failed listings turn 20 MB of log into 1.3 GB of packs. On a narrow link no upload ends.

**Cause.** `Takeover.ask` repeats a seal that is still repairing. `Compactor.round` stores a new pack whenever `VerifiedPuts` could not check the last. `S3Bucket.TIMEOUT` is fixed.

**Fix.**

- A node runs one repair for each segment (`TailRepairs`). A later call joins it, or takes its place if it has copied nothing for 0.5 s.
- A pack whose put, listing or read-back fails repeats that step under the same key, until its segment is dead or appends need the link.
- A service lets fewer bytes be on their way after a large upload has failed slowly (`UploadWindow`).

**Wrong guess.** I first meant to lengthen the timeout with the size. That does not help against a store that gives a slow request up itself, and delays recovery from a silent one.
The window at first shrank for every slow failure, and a tester showed that one hung PUT in ten then stopped all writes for 10 s. It now stays if as many bytes went through quickly meanwhile.

**Test.** `BrokerSealTest.aTailThatIsAskedForAgainAndAgainIsRepairedOnce`, and two tests in `FailingCallsTest`. Each was seen to fail without its fix.

**Cost.** After an outage, large uploads start with a small window, which doubles with each round. A pack that cannot be checked holds up the other packs of its round. Not measured.

**Left.** One object must still pass in 10 s. On a link that is narrower than that, packs, windows and snapshots never pass, and a sound snapshot can be called damaged. No fix was tried.
`FailingCallsTest.aPackGetsThroughALinkThatIsTooNarrowForItsTimeout` shows it.

A tail repair onto a slow broker still repeats its work. A tester, with an fsync of 0.7 s there, saw 617 MB written for 200 MB of log in 55 s, and all 32 shards still closed. A repair whose steps take over 0.5 s is
taken for stalled and replaced; the broker's refusals and steps that time out may add to it, which was not traced. There was no time for a fix. `BrokerSealTest.soIsItOntoASlowBroker` shows the first cause.
