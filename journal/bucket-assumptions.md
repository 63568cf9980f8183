# What is assumed of a bucket

A store that lists keys out of order passed its trial, and packed writes could then not be read ([loss-32](bugs/loss-32.md)). So each use of `Bucket` was read for what it takes on trust.

## Refuse such a store, or do without order

| Option | For | Against |
|---|---|---|
| Check the order in the trial | A few lines | A trial's findings are only reported, and writes go on. A few keys in one folder prove little of the others. What is packed already stays unreadable |
| Always list whole folders | No assumption | Each first read of a pack costs a listing for every 1,000 packs of its shard, and each sweep lists every object |
| Use order as a shortcut (chosen) | A pack that exists is still found by one listing in S3 | A miss lists all the shard's packs, and so does their cleanup |

These costs are arithmetic. None was measured.

## The rest

| Assumption | Now |
|---|---|
| `start-after` is understood, also beside a token | Dropped |
| A listing has each key once, and only keys with the prefix | Dropped: the client filters |
| A listing's pages end | A token that comes again fails it |
| A key that is listed under its own name is listed in its folder | `isListed` asks the folder, as readers do |
| Batches of deletes exist, and may name absent keys | Dropped, and tried |
| A GET returns the range asked for, up to the object's end | Checked in every answer, and tried |
| A key can be put again | Tried |
| No rule expires objects | Seen in `x-amz-expiration`. A store that does not send it cannot be checked |
| A version's id means that versions are kept | That was wrong: see [wrong-38](bugs/wrong-38.md) |
| A GET sees every completed PUT | Tried, as before. A trial cannot find a store that breaks this only now and then |

The odd stores were stand-ins, and not the services that they imitate.
