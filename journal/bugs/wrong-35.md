# wrong-35: part of a request, sent under that request's sequence, got 200

**Open in part;** the end says which. **Found by** a tester, a model.

**How it showed.** A feed sent two sales in one `_append`, restarted, and sent them one by one. The first got 200 under the used sequence, where the manual says 409.
So the feed went on, and the second sale was logged twice.

**Cause.** Each shard compared only its own part of the request, and that was the same.

**Fix.** Each entry of an `_append` carries a hash of the whole request, and its number of shards. The hash is a SHA-256 over the entries' checksums and the places of
their writes, so it reads no document again. A receipt keeps the entry's checksum mixed with that hash, in the four bytes that it had, so checkpoints keep their format and
size. A receipt of 0.4.0 is the checksum alone, and still matches. Keyed requests need none of this, since their claim covers the whole.

**Tests.** `ReusedSequenceTest`.

**Open.** A request that shares no shard with the first use meets no shard that knows of that, and is logged as a new one. Asking every shard before every request would
tell, but would cost a round trip, and let one waiting shard stop all feeds. `aRequestThatSharesNoShardWithTheFirstIsAConflict` is expected to fail.
