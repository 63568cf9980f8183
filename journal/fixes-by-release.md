# Fixes by release

What each release up to 0.6.0 mended, as users met it. Later fixes have only their files in [bugs](bugs).

## 0.6.0

**Lost writes**

- A later `nested` field, or a later type, made replays drop earlier writes.
- A change of a mapping overtook an acknowledged `set_nested`, `add_nested` or dotted `set`, which was then rejected. A declaration could take the last room for an acknowledged write's fields. A change of the default analyser overtook an index's first text.
- A write by query or a `load` reached the index that replaced its own, or brought back a deleted one.
- After a reindex, a restore or the load of an export, an older external version overwrote a newer one.
- A restore judged a full shard by one of its indexes.
- The log left the brokers for a bucket that was unfit, or had a lifecycle rule.
- `move-bucket` overwrote another cluster of the same id, a new backend started in the bucket that had been left, and `create` overlooked the bucket that a cluster had moved to.
- A shard whose last writes had lost every copy gave their positions again. Other disks now note each position before it is acknowledged, [which about doubles a wait on brokers](../docs/performance.md#the-log-alone).
- A cluster that was started from backups of its disks took writes before it had asked its archive.
- An order that a slow link to the metadata delayed undid a later one.
- `recover` and `declare-lost` gave up writes that the bucket had, and `recover` left a gap without saying so.
- One damaged object, or a split of partitions, ended restores to part of the retention. A manifest of 0.3.0 could pass for a later snapshot's.
- A broker dropped the sound blocks of a file that had lost its name, its header and its first frame. A node overwrote a data file that had swapped names with one of its small files.
- A recovery replaced a broker's sound copy by a damaged pack. The restart after `move-bucket --accept-loss` dropped documents that only indexers had.
- A resumed `load` counted rows that its index had rejected.
- The Kafka example skipped records for a second index, or for a topic that had been made again.

**Wrong answers**

- Dates are read as in OpenSearch, and no analyser drops part of a text.
- `query_string`, `cross_fields`, `half_float`, completions, collapses, inner hits and scrolls by `_doc` answer as OpenSearch does where they meet other features.
- Suggestions, scores and new scrolls keep to `max_staleness`.
- After an accepted loss, a restore gave an earlier index of the same name.
- A bucket's passing errors made the feed of changes say 410, and failed restores.
- `load` overrode templates, misjudged formatted dates, and counted rows that had been deleted since its interruption.
- Writers and indexers that were cut off and replaced at their addresses served stale reads.
- After the date had been ahead, a restore silently lacked writes. A node that had just started went by its own clock.
- An outage that writers survived counted towards a deletion's 60 s, so an older external version brought the document back.
- A template that had just been deleted or created got 404 or 400 if the metadata's answer was lost.
- A scroll said 404 and skipped a page when a replica was paused.
- Other content under a used sequence was logged if it shared no shard with the first, and a keyed resend could get another `_primary_term`.
- `boosting`, phrases in `search_as_you_type`, stored and highlighted targets of `copy_to`, highlighted keywords and `>5` in a `query_string` with no field answer as OpenSearch does.
- Analysed prefixes in query strings, and `stored_fields` of nested objects, answer as OpenSearch does. An index refused its own mapping, and an export dropped a `search_analyzer`.
- A `range` without bounds, the best fragment for `terms`, the order of values in `fields` and highlights, `forced_refresh` in a bulk, and external versions over 9.2e18 answer as OpenSearch does.
- A prefix missed documents in a `search_as_you_type`, and with synonyms under `analyze_wildcard`. A fuzzy word or a phrase prefix could miss hits if one of its terms went during the search. A search with `analyzer` was refused if any of its fields was not text.
- External versions up to the largest `long`, a `range` without bounds, `forced_refresh`, and the order of values in `fields` and highlights are as in OpenSearch.
- `cross_fields` missed hits among the parts of a `search_as_you_type`. A `simple_query_string` with `analyze_wildcard` refused a prefix on a boolean.
- The rejections of malformed writes could outlive their index.
- A recovery could undo a swap that writes had followed.
- Some rejections were still listed after their index's deletion, if its name had been deleted before.
- A change of a field's `meta` was dropped, and five of the console's displays misled.

**Stops, guards and waits**

- Costly analysis, highlights, a reindex of large documents, and restores and mirrors of a log with large blocks stopped nodes, or stalled every index.
- Large blocks on many shards stopped nodes, and so could many kinds of load at once on a small heap. A stuck restore or reindex held up others.
- Many small patches of a long document stalled other indexes. One index's costly backlog held up the refreshes, exports and deletions of others.
- Resends multiplied an overload. Refused producers now wait for their turns.
- A switch did not settle on busy nodes, and shards did not return to a backend that they would have stayed on. The guard blamed the target for a writer's own queue.
- A cut between zones held up writes and fresh searches for seconds, and cold indexers made gateways refuse searches.
- After a link between nodes had failed, exports, the feed of changes and jobs could fail for good on one node.
- Consumers waited when the metadata failed in a roll, and a takeover in a switch needed both backends. Services that stored nothing kept out other shards' large writes.
- A flipped bit in a new file's header stopped a bundled store. A broker that lacked only its lists of receipts counted as emptied.
- A node's small files could stop it, or the cluster, after swapping names.
- Shards waited after two brokers that were declared lost had started on empty disks.
- Writes by query side by side ran a node out of heap. A replica's pause ended an export.
- A node that had just woken refused writes late, and a slow writer failed deletions and swaps.
- Restores and reindexes failed at one stray answer of the bucket, and logged a slow batch again and again.
- A loss that `move-bucket` had accepted kept log on the brokers, and the move back could be refused.
- Cleanup could not free a broker's disk that another program had filled. A nearly full bundled store could not be drained, and one store's death could fail listings.
- Readers of changes who were far behind held up those at the tail, and exports.
- One token's requests held up all others. Tokens that are limited to indexes shared idempotency keys, and saw each other's aliases.
- Tokens outlived their maker, and connections a rotated secret. `token revoke --drop-consumers` ends a stolen token's hold on the log.
- The chart's rollout could take the metadata's majority.
- A shard waited for brokers' disks that were only new or damaged, as if they had been emptied.
- No shard came back from `recover` once an object backend had been removed.
- `restore` failed after `dynamic` or `enabled` had been turned off.
- One service that the bucket refused stopped the copy of its shards, and segments stayed open ever longer behind a lagging consumer.
- A slow reader was closed as idle, and `export` and `load` failed on slow links.

## 0.5.0

Each id has a file in [the journal](bugs). [Known issues](../docs/known-issues.md) says what is left of those that are fixed in part.

**Writes that could be lost or doubled**

- A wrong date no longer deletes the log, or lets a resend count twice (loss-27, loss-28).
- A late deletion no longer passes for new after a node's stall of under 2 s (loss-1).
- Old disks of metadata members and brokers are noticed in more cases (loss-6, loss-20, loss-25), and lost metadata is recovered without losing writes (loss-30, hang-34).
- No position is given twice after `declare-lost` of two brokers (loss-24).
- Packed writes can be read from a store that lists keys out of order (loss-32).

**Wrong answers**

- During a swap of an alias, no write goes to the old index once an earlier one has reached the new (wrong-28).
- Part of an `_append`, sent under that request's sequence, gets 409 (wrong-35).
- A keyed write whose alias 0.2.0 has swapped gets 500, not 409, when it is resent across the upgrade (wrong-15).
- Decimals in queries of keywords, odd dates, and patterns that match no index behave as in OpenSearch (wrong-37).
- `load` notes every field of amounts or times that ends up as text (wrong-36).
- Health and the console no longer misreport failing searches, cleanup, lag or resends (wrong-38, wrong-39).

**Waits, refusals and memory**

- An overload of searches no longer swings between refusing all and queueing for seconds. The Java client no longer hides one in its own queue, nor sends each refused read three times.
- A refresh or a pause in a backlog no longer fails searches (hang-40, hang-42).
- Gets and searches go on while the metadata has no majority, if every writer and indexer answers. For that, one that is added or moved while no other answers now waits.
- Requests go round a failed link between two nodes or zones (hang-41).
- The official bulk helpers finish with their default batches (crash-12), and writers and indexers keep within a short heap more often (crash-4).
- Renewed credentials, `http_proxy`, virtual-hosted addresses and stores without batches of deletes no longer stop writes or cleanup (hang-44, hang-45).
- Without metadata, a logged write with a new field no longer stops the gets, searches and document writes of its whole shard (hang-7).
- A writer whose appends alone are lost gives up its shards, also to a writer that has none (hang-13).

## 0.4.0

**Writes that could be lost or doubled**

- A request that waited in a paused node was carried out after later ones, and could delete an index that had been loaded again. An order now acts as of when it was sent.
- Writes that overlapped the deletion of an index or the removal of an alias vanished. An alias or a declared mapping could overtake acknowledged writes.
- Cleanup went by an old retention, by a snapshot that was marked as damaged, or by one host's wrong clock. A leap of the time ended idempotency keys and the retention early.
- `drain` and `remove` let go of a backend that another drain, or a link that was held up, then wrote to.
- A node at another's address answered for it. A name now keeps its role and backend, and no two running nodes share a name or an address.
- One old or empty disk lost metadata during a change of members, or on a lone member. `declare-lost` took a member that was running.
- Services wrote to a copy of their bucket, or to another store. A takeover on objects could end short, and an indexer that was then ahead skipped new writes.
- Indexers deleted sound files after a passing error. Brokers deleted a last copy whose file had another's name, or whose rewrite had lost a write.
- Cleanup deleted the log while a partition's only indexer was down or had lost its files, and swept a snapshot whose manifest had been swapped with another.
- After two brokers were lost, a spare left with a takeover's copy, and a third that had been cut off vouched for the tail. Two old metadata disks passed for the present.
- The bundled store took a damaged header beside an old disk for absence, and ran with a changed list of processes. Keys and certificates were not synced.
- A write whose last copy rotted just after a power loss was taken for torn, and its position was given again.
- One oversized entry got other requests a 400 with parts of them logged.
- The upgrade from 0.2.0 undid conditional writes, dropped documents that only one replica had, and refused resends of made-up producers and of keys sent through an alias.

**Wrong answers**

- A search that overlapped a growth of the mapping, or a fuzzy one that overlapped new words, lost documents. Writes to one index changed another's scores. A node that woke from a pause, or a replica that was cut off from the log, answered from the past.
- `rollback` and the guard also undid an earlier order. The guard missed a very slow target, went by old verdicts, and was silent when it could not roll back.
- During a swap, a get said "not found" or read the old index, and a write went to the old index after an earlier one had reached the new. A pattern or a get missed a new index, and a delete could make an index again. A swap that deleted an index reordered or ended a Java producer.
- A binary write in the wrong shard split replicas. A record could pose as a block after damage. The bundled store could serve an earlier put with the same checksum.
- `load` doubled a file after one row was mended, ignored the index's types, and misread several kinds of file, with status 0.
- `set {"stock": null}` left `stock.berlin`.
- More searches answer as OpenSearch does: only `must_not` with a minimum, `missing` with a fraction, empty text, nested facets, late pages, and others.
- Health was green while a broker got no copies, and yellow while a shard took no write or no search. It judged an outside bucket by the bundled store. The console, `status` and `/metrics` showed unknown figures as 0; three new series say when one is a lower bound.
- A deposed writer answered 409 to a request that its heir had logged. A read that named no position could get 410. `add` returned before the cluster knew the node. A node that was removed before it joined could return.

**Requests that stopped a node**

- Updates that return `_source`, changes of numbers and keywords, dense text, joins and a full disk filled an indexer's heap. So did merges of many fields, and a restart with a smaller heap. Its budgets now share one pool. Ended threads leaked native memory.
- A failover after many short-lived producers stopped the heir. Bundled stores ran out of heap while others were away; with two away, they now refuse new objects after 150,000 deletes.
- Pipelined requests, unfinished headers, idle connections and half-sent frames filled a gateway's. So did many small actions, `filter_path`, `pretty` and long lists.
- A takeover after large writes, or many readers of them, stopped brokers and object-log services. Large reads stopped the bundled store.
- Errors printed a token that was given in the wrong place, and a rejected `add` showed the stored number. A revoked token gave orders through a node that had missed the revocation.

**Waits that never ended**

- A shard could not leave a dead backend if a broker restarted. The balancer and `remove` closed shards on a dead backend. A takeover that was stuck on one link never moved.
- One service that was cut off from the bucket blocked takeovers and reads. Retries of packs, uploads and repairs multiplied their own work, and large objects never passed a narrow link.
- A backend that was full of open segments never recovered. Damage that had taken no block, or an object that nothing needed, held a takeover.
- Shards on a dead backend starved their writer's others, and late readers stalled it. Too many fields in one index stopped the indexing of all.
- Drains and joins started again and again. A drain could fill its target. `up` failed on a node that had been removed over HTTP. Aliases that had often moved together could not move again.
- Without metadata, one new field in a document request failed its shard's other writes, and a roll that was due stopped consumers.
- The Java client left futures open at `close`, and after a listener threw. It did not regain its rate after a stall, or on a narrow link.
- A node with a removed name or an unusable certificate ran on in silence. Web identity did not work for buckets. A new coordinator forgot how long an indexer had been down.
- Failed snapshot uploads filled the bucket. A GET that trickled held a takeover. An unacknowledged put on a bundled store that hung failed listings.
- A writer whose appends were lost kept its shards for 3 s or more, and so did a zone of which a few nodes were still heard. A switch that met a metadata outage and a dead service stopped writes.
- Full brokers were not freed after a fallback to a dead bucket. In a full store, a lagging shard held the others' objects. The probes of a slow backend piled up.
- Metadata members elected no leader over slow links, or passed the lead round. Costly `_source` filters stalled other requests. A replica that had fallen behind its leader stayed behind.
- A dead backend kept health yellow after it was removed. A flipped bit in a manifest ended snapshots.

## 0.3.0

**Writes that could be lost, or stop for good**

- Removing several brokers at once lost their history. Any number of nodes can now be removed together, and each leaves only when its data is safe elsewhere.
- A flipped byte, an unreadable sector, or a missing or misplaced file could be taken for absence by a broker, a store, the object log or a metadata member. All files are scrubbed and mended.
- Late or empty listings, a wrong, emptied or old bucket, and a 200 with an error body could lose writes. Nodes now label and try their bucket.
- Short-lived producers, a deleted checkpoint or one shard's broken state stopped every writer. A large metadata state could not be loaded, and a full store could not restart.
- One wrong clock could close a shard, double a write, or make cleanup early or never. Nodes now use the median of five clocks.
- A late copy of a command could bring back a token or a consumer, or delete an index twice. A wrong list of members could split the metadata.
- A switch or a roll could lose a write if two brokers came back with empty disks before its link committed.
- The Java client survives the replacement of every writer.
- `declare-lost` frees shards that were written to two brokers, names what is gone, and works while the metadata has no leader.

**Wrong answers, and requests that stopped a node**

- Many similar field names split replicas, and could make the metadata unreadable. Half an emoji, a huge exponent, a wide document or a large aggregation stopped nodes. Clusters in that state start again.
- Writes to an alias from the Java client were dropped. It, `_append` and `load` now write through one, exactly once, also during a swap, which needs every shard writable.
- Reads through an alias could be stale, and patterns in alias actions could delete a live index.
- A dynamic field cut `24.99` to `24`, a rejected document fixed its fields' types, and `add {"stock.berlin": -1}` made a second key.
- Paging repeated and skipped tied hits. Buckets now hold exactly what a filter for their edges finds, and aggregations work on an empty indexer.
- A request with an idempotency key raised `failed_writes`. One bad item failed a whole bulk. A bug in a search gave 400. Stalled readers made health and writes answer 429.
- An indexer now rebuilds from whatever is sound: its files, the snapshot, a peer or the log. One whose heap is too small for its fields waits and says so, where it stopped.
- `load` misread stray quotes, missing headers, rounded codes, part numbers and other formats, with status 0.
- Health names a slow, hung or rotting disk, a missing copy, a faulty bucket, a wrong clock, and a shard that takes no writes.
- `rollback` refuses a backend whose servers are gone, `resume` waits for a canary that has fallen back, and a drain's new rate reaches copies under way.
- The console showed a silent node as green, drew traffic that it had not measured, and let a double click on Pause resume.

**Writes that stalled**

- A writer that nobody can call, or that reaches no backend, loses its shards and blocks no switch. The balancer uses only writers that have shown that they work.
- A metadata leader that is cut off from the writers stalls nothing, and one whose disk limps hands over. A frozen writer is judged down after 0.4 s.
- Shards leave a backend that is dead, or slow and failing, within a second. A takeover waits for a slow seal and a slow commit at the same time.
- A client that alone cannot reach a writer goes through another. A Java producer outlives a wrong certificate, and a stranger at a writer's address.
- Readers that are behind on every shard no longer slow writes on objects. Under a retention of over 60 s, a service stores each few seconds again, sorted by shard, which moves each byte to and from the bucket once more.
- Compaction keeps up, and `shardlog_node_compaction_backlog_bytes` shows its backlog.

## 0.2.0

- A flipped bit in a Lucene file could give a wrong answer until the scrub reached it. Every read is now checked.
- After a failed refresh and a restart, a replica could apply an `add` twice.
- Deletions in one index changed the scores of another by up to 20%, and a small index could score 10% off.
- An `_mget` through an alias could mix two indexes while the alias was swapped.
- A node whose port lay in the system's ephemeral range could not restart if a neighbour, dialling it, had drawn that port and connected to itself.
  Nodes now drop such a connection, and `bench` takes its ports from 11000.
- Damage that was met while a replica opened kept it down until its node restarted.
- A node that had just started could take over 2 s to answer a write. A write's patience now counts from its arrival, and includes a stall just before the node read it.
  A node that is starved of CPU can still be late.
- A writer that was cut off could get a healthy object-log service fenced, and a refused writer sent its whole backlog again.
- Overloaded brokers were taken for dead, so that their shards fell back to another backend.

## Smaller changes of behaviour

These need no step at an upgrade.

| In | If you | Then |
|---|---|---|
| 0.6.0 | Delete or swap an index during a write by query, a `_reindex` into it, or a `load` of it | That work fails, and leaves the successor alone. A `load` through an alias still follows a swap |
| 0.6.0 | Have a completion over synonyms, grams or word delimiters | An input is found by its first 10,000 ways, as in OpenSearch, where it was 16. One title can take 1 MB of terms |
| 0.6.0 | Highlight a `prefix` or the last word of a `bool_prefix` in a `search_as_you_type` | It is not marked, as in OpenSearch. Search and highlight a `text` field too |
| 0.6.0 | Ask for very many phrase suggestions, highlights or `**` in `filter_path`, or send a gzip body of over 16,384 members | The request may pass [a limit](../docs/reference/limits.md). Split it |
| 0.6.0 | Keep a node's workers busy | A read that waits 2 s for one gets 429. Retry after a pause |
| 0.6.0 | Have a consumer whose token is revoked or has expired | Health is yellow. Assign the consumer to another token, or drop it |
| 0.6.0 | Resend a keyed write with another token | It counts once only if both have the same `--indexes`, or none |
| 0.6.0 | Read aliases with a token that is limited to indexes | It sees only those that it may use |
| 0.6.0 | Run on a bucket that health calls unfit | No log leaves the brokers for it, so their disks fill. Under a lifecycle rule, no shard falls back to it either. Mend the bucket |
| 0.6.0 | Run an interrupted `load` again | It first reads the rows that it had sent, so it needs the indexers. Without the right to `read`, it starts over |
| 0.6.0 | Order a restore on a cluster of many shards | It takes longer, since a node looks at one shard at a time for each 64 MiB of its heap, and 64 at most |
| 0.6.0 | Send different orders about one thing at the same time | One may get 503. Send it again |
| 0.6.0 | Swap an alias | Its writes wait until the swap is archived: 1 s more in an outage of the bucket. If the metadata stops before the swap is answered, they wait until it is back |
| 0.6.0 | Give an index its first alias | Writes to it wait for a moment |
| 0.6.0 | Read `_shards.total` of a keyed write | It is 1 |
| 0.6.0 | Send large writes that do not fit a node's memory | They wait their turn, and then get 429, or 503 with a key or by `_append`. Send smaller parts |
| 0.6.0 | Search `_index_prefix` for a phrase of several words, or a phrase prefix | It is refused, as in OpenSearch |
| 0.6.0 | Scroll | A node whose memory is overfull ends its oldest scrolls, and a node that dies in the middle of a page ends that scroll |
| 0.6.0 | Read while the metadata has no majority | That needs most brokers and the bucket too |
| 0.6.0 | Search with `max_staleness` | It waits up to 2 s for a change of writers, where it got 503 |
| 0.6.0 | Run nodes that stall often | For a minute afterwards, shards leave a dead backend after up to 1.6 s, where it was 0.6 |
| 0.6.0 | Start a whole cluster | Writers wait until a service or an indexer has compared the metadata with its archive, or has tried the bucket for 7 s |
| 0.6.0 | `declare-lost` two brokers | Their shards wait for the bucket's copy, unless `archive=off` |
| 0.6.0 | `recover` with writes missing that a consumer has yet to read | The shard waits until you use `--accept-loss` |
| 0.6.0 | Upgrade data that 0.2.0 wrote, without having run 0.5.0 | Documents in doubt are [held until you accept them](../CHANGELOG.md#from-020) |
| 0.5.0 | Send `_refresh`, or write with `refresh` | The request itself waits for the indexers, also with `wait_for`. If they are 10 s behind it gets 503, or 500 for a write without a key; the write stands |
| 0.5.0 | Keep sending more searches from Java than can be served | The excess fails as `OVERLOADED`, where it could wait in the client. Retry after a pause, or keep fewer under way |
| 0.5.0 | Send the first write to a new index while the metadata is away | `_append` gets 503, and a Java producer waits. Retry, or create the index beforehand |
| 0.5.0 | Swap an alias | While some shard's writer does not answer, it gets [a 503](../docs/reference/documents.md#when-a-deletion-or-a-swap-gets-503), and is no longer stored. Send it again. Writes to the alias and its old index wait while the swap is stored |
| 0.5.0 | Send a constant `if_primary_term=1` through an alias | It still works. Send the `_primary_term` that you read, which is no longer 1 there, so that a condition from before a swap cannot match after it |
| 0.5.0 | Send an order with no `Shardlog-As-Of` to a node that has just stalled for 0.1 s | It gets 503 if another about the same thing has landed meanwhile, unless it only adds. Send it again if it is still wanted |
| 0.5.0 | Run an interrupted `load` again | It goes on where it stopped. `--from-start` loads every row |
| 0.5.0 | Load a CSV cell such as `4.00638e+12`, or a table saved as lists in one JSON object | The row is rejected, or the file refused. Write the digits out, or save one object for each row |
| 0.4.0 | Come from 0.2.0, and use conditional writes | Stop writing 90 s before you stop it, so that its indexers have saved their files |
| 0.4.0 | Search, or poll the log, while the metadata has no majority | A search gets 503 in place of an answer marked `unconfirmed`, and so does a read that finds no records. Retry, and run three or five members |
| 0.4.0 | Write with `refresh` | If the refresh cannot be stored, the write gets 500, or 503 with a key, which says that it is applied |
| 0.4.0 | Load a file into an index that exists | Values are read as its types. A row that this would alter, such as `012345` as a number, is rejected |
| 0.4.0 | Create an index or an alias, or change a mapping | It can get 503 while a shard has no writer, its replicas are over 10 s behind, or very many aliases are being made at once. Retry |
| 0.4.0 | Delete an index, or swap with `remove_index` | While some shard's writer does not answer, it gets a 503 that says `nothing was deleted`. After any 503 that does not say `the change is stored`, send it again. Writes to the index wait while its deletion is being stored |
| 0.4.0 | Ask for an index that is missing | The 404 needs every shard's writer. Without one you get 503 |
| 0.4.0 | Roll back an order that 0.3.0 stored | Only the shards that it has moved go back. If it may have repeated an earlier order, the rollback is refused: use `switch` |
| 0.4.0 | Swap an alias and delete its old index under a Java producer | Its calls from before the swap go with the old index. Those logged after the deletion are listed as rejections |
| 0.4.0 | Build on the new Java client | Upgrade the nodes first. `Status`, `PartitionView` and `ConsumerView` have more components |
| 0.4.0 | Send a Java producer's first write to a name while an alias takes it | The call is refused as `INVALID` if it would follow later ones. Make the alias first |
| 0.4.0 | Change aliases by an index pattern | It waits for the indexers as making an index does, and can get 503. Retry |
| 0.4.0 | Write new fields or indexes while the metadata is away | The document request is held, and then gets 503 with nothing logged. Retry |
| 0.4.0 | Send very many idempotency keys | A writer keeps room for a failover, so it takes [fewer](../docs/reference/documents.md#idempotency-keys) |
| 0.4.0 | Search an indexer that is cut off from the log for 10 s, or an index whose fields do not fit its heap | If no other replica can answer, the search gets 503 in place of an old answer |
| 0.4.0 | Start the metadata members first | After a full stop they elect no leader until some broker, indexer or store runs |
| 0.4.0 | Drain a backend | The target needs room for the history and a quarter more. When that runs short, the drain gives up its unfinished copies and waits |
| 0.4.0 | Give an indexer a small heap | It holds fewer fields: about 63,000 in 256 MB. Searches of the widest indexes past that get 503 |
| 0.4.0 | Write to brokers | An append waits for two syncs in a row, not one |
| 0.4.0 | Ask updates for `_source` | One request returns at most 32 MiB. Updates past that are answered as usual, with `get.error` in place of `get._source`. Patterns that would take seconds to match get 400 |
| 0.4.0 | Send very large requests, or open very many connections | See the new [limits](../docs/reference/limits.md) on lists of indexes, patterns and aliases, tokens in a body, bulks in progress, `pretty` and connections |
| 0.4.0 | Run one metadata member | After a restart it waits for every node that was up on another host, until that starts or is declared lost |
| 0.4.0 | Restore or move a bucket | Follow the [runbook](../docs/operating/runbook.md). The label now changes with each run that stores data |
| 0.3.0 | Bring your own bucket | Suspend its versioning, or health stays yellow. A policy that limits keys must allow all under the cluster's id |
| 0.3.0 | Load CSV that is now refused as ambiguous | The message names the option to pass, such as `--quotes trusted` or `--header-line` |
| 0.3.0 | Have more than two indexers, and two replicas | Two, the old default, becomes `auto`, so each indexer may come to hold and apply more. `set replicas=2` keeps two |
| 0.3.0 | Send more searches than the indexers can take | The excess gets a 429 at once. Retry after a pause, and give batch jobs a token of their own |
