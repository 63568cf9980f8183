# loss-859: a snapshot's manifest that is swapped with one from 0.3.0 goes unnoticed

**Fixed.** It is what [loss-22](loss-22.md) left. **Found by** a model, by reading. Shown in simulation, and not tried on real processes.

**How it shows.** A manifest that 0.3.0 or earlier wrote takes the place of its partition's newest. The snapshot is not replaced, so the partition is lost if its replicas lose their disks before the next one.

**Cause.** Such a manifest does not name its key.

**Fix.** A manifest without a key must name a file of the upload under whose key it lies. Each upload of those releases wrote a new checkpoint or Lucene commit, as their code shows, so a sound one does. An earlier one cannot name a later upload.

**Cost.** None. **A wrong guess** was that it had to be checked against the positions inside its files.

**Test.** `SnapshotsTest.anEarlierManifestThatNamesNoKeyCountsAsDamage` was seen to fail first.
