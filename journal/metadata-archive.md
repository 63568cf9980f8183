# The metadata archive

## The problem

The bucket held every write that was acknowledged on objects, but only the members' disks said which objects made up which shard. Testers showed that the runbook's way on from an
old disk lost acknowledged writes while health was green. [What was built](../docs/internals/archive.md) keeps a copy of the metadata in the bucket.

The options below were weighed by reading the code. Only the chosen ones were built, so the numbers are counts and not measurements.

## Who stores it

| Option | For | Against |
|---|---|---|
| The metadata leader, as first planned | It is elected already, and has every patch | Members would each need an S3 client, a way to the bucket and a proof of its label. A leader that is cut off from the bucket would keep every new service from confirming |
| A coordinator | It runs the other chores | The same, and there may be only one |
| **The bucket's users** | They have a proved bucket. A node that waits for the archive can store it itself | They need a rule for taking turns, and each change of turn costs an image |

## One content for each key

The plan was for a commit to fix each object's range of versions, so that any successor would put the same bytes. A successor that has restarted no longer has those patches. So a
commit gives the number to one run of one node, and a successor puts a mark with fixed bytes beside it. Putting the mark also shows that the successor reaches the bucket, so an outage
causes no stream of claims.

Since only one node ever encodes an object, it can be the difference of two states. A value that changes four times in a second is stored once. A busy second costs two commits, one
put and one get. An idle cluster costs a get every 10 s.

Recording an object as archived is itself a change, which would be archived for ever. So that commit counts as covered when it directly follows the archived version.

## A full bucket

Deletes wait for the archive, and the archive needs room. The plan was a spare object to delete. But uploads compete for the room that it frees, and a bucket can be over its quota by
more than any spare. Deletes go on with a debt instead. The price: until there is room again, the archive may name objects that are gone.

## Which answers wait

Treating each new field as a debt would need no code in the gateway, but would stop all confirmations for a put's time on every new field. Holding every answer would let one
unarchived field stop all writes for as long as the metadata has no leader. So appends never wait, and without a leader only a change of names fails.

The first version also failed a document's write at the gateway, with a status that invites a resend. The write was logged already, so the simulator's seed 36 found it doubled. Outcomes
now wait at the indexer, and never fail for it.
