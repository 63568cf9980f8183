# A newcomer's review of the design

The question was what had been written twice, what nothing uses, and where the
folders had stopped showing the design. The review was made by a model that had written none of the code. It rests on
scans of the whole tree and on reading what they pointed to, not on reading every file.

| Looked for | How | Found |
|---|---|---|
| Dead members | Each declared method and field against the references in the class files | One overload that only a test called |
| Dead dependencies | Each Maven dependency against its module's imports | Eight, all for tests |
| Twins | Shared runs of lines, like-named static methods, and searches for idioms | Those below |
| A `*Ns` field read while still 0 | Each such field that has no initial value | No fault: each is set first, or a flag guards it |
| Long files | Line counts | No product file over 400 lines |

## Mended

- **Twins.** `Loop.after` replaces eleven chains that ended in the same step twice. `Bytes` stamps and checks a record's
  CRC (three copies) and makes a SHA-256 (four). `Presence.reportingTo` replaces two forwarding wrappers. The real and the
  simulated worker share `Worker.perform`. The commands use the bench's retry loop.
- **Ideas with no name.** `ClusterState.isCreated` and `shardNumbers`, `Shard.isOpen`, `Settings.expiredMicros`, and the
  figures of `Condition` that cross modules.
- **The coordinator** held timers and two planners. `Clearance` and `Trimmer` are now files like the other planners.
- **Flat packages.** The gateway, the indexer, the search client and the command have subpackages. The price is that more
  classes are public. The cuts follow the existing dependencies, and a test keeps the first three free of cycles.
- **Names.** `JsonReply` and `RequestTarget` no longer clash with the HTTP reply and a switch's target. `SearchEndpoints`
  now serves searches.
- **Tours.** Every package has one, and those of the cluster, the coordinator, the writer, the log and the client name
  the parts that came later.
- **Two failing tests**, neither from a fault of the product. The digest test assumed that no snapshot existed yet, and now
  makes sure. The full-disk test wrote 2.4 MB to disks of 3 MB, which the brokers made room for.

## Left

- About ten `handle` or `exceptionally` stages turn any error into a default, not only a `Failure`, so a bug beneath them
  would not stop the node. Examples are `Access.view`, `MetadataClient.askAll` and `Quorums.hasContents`. Narrowing them
  changes behaviour.
- One idea has several words. A consumer is a `Subscription` in the metadata, a line of history is a `Deed`, and trying a
  backend is a `Preflight`, a `Trial` or a `Probe`, by layer. Short names such as `Batch`, `Store`, `Survey` and `Replicas`
  mean different things in different modules.
- Some look-alikes differ for a reason: two duration grammars (the API's and the command's), the JSON mappers with their
  own limits, the framing of each stored format, and the commands' polling loops.
- `roles/object-log` is still one package of about thirty classes, and the gateway's and the indexer's tests each have a
  fake of the metadata.
