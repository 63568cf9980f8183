# Rebuilding a replica from whatever is sound

**Problem.** An indexer retried one source for ever. Two swapped files each passed their checksums, so the folder counted as sound and
then failed to open, every half second. A snapshot was marked as damaged only if the store gave wrong bytes or none, so an object that it answered with an error
was retried without end. The log was never tried once a snapshot existed. An upload inherited older objects without looking for them, and nothing
read a snapshot until it was the only copy.

| Question | Options | Choice |
|---|---|---|
| A peer's copy | Stream its files; or have it upload a whole snapshot | The upload. It needs no new protocol, and also mends the bucket |
| An object that cannot be read, or an outage | Blame the snapshot after any failure; never; or when the store lists but fails six reads of one object | The last. A wrong verdict costs one whole upload |
| When to give up local files | At the first failure; or the second, and never for a full disk | The second, since a download deletes them and the snapshot may be bad too |
| When to replay the log | At once; or after 20 s for a peer or the store | After 20 s, or at once with no peer. A replay can take hours, so it gives way to a newer snapshot |
| Whether reused objects exist | A request for each; or one listing | Reading a byte of each, just before the manifest. Listings came first (0605488), but a late one can show an object that is gone |

**What went wrong on the way.** That check first came after the manifest. An upload that had been overtaken then found its objects swept and
never reached the compare-and-set, which an existing test noticed. The download also used to check each file by reading it back, so a bad local disk
would have condemned the snapshot. It now checks the bytes as they arrive, and the scrub shares that code.

Deleting goes by the pointer's version alone, so no clock needed mending there. `RecoveryTest` holds that with a clock 400 days off.

Cleanup could at first still trim up to positions that were passed before the damage was found. An indexer now takes those back ([the reading](readings/documents.md)).
