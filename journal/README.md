# Journal

Each entry holds one design decision: the problem, the options with their numbers, the wrong guesses, and the choice. Its figures are
those of the commit that it names. [The manual](../README.md#manual) describes the product as it is.

## The log and its switch

| Entry | Decision |
|---|---|
| [Ending a segment](sealing.md) | A writer appends to both segments until the link commits, so no write waits for a seal |
| [A lead-in before the cut](lead-in.md) | Throwaway copies of live writes warm the target, so the first switch is as quiet as the second |
| [What a takeover costs](takeover.md) | A refused port is a verdict, and one call seals and finds the tail |
| [Paying for a held seal once](announced-segments.md) | A takeover announces its first segment, so that the seal and the link overlap |
| [Rebuilding a chain](rebuilding-chains.md) | Segments name their origin and are joined by epochs, and a gap stands for what is unknown |
| [Ownership follows progress](ownership-follows-progress.md) | The metadata leader moves shards off a writer that cannot write |
| [Draining a backlog](backlog.md) | The client sends the oldest writes first, in large entries, and does not resend what only queued |
| [Pacing feeds](pacing-feeds.md) | A writer refuses what passes a window on its replicas' backlog, and senders resend |
| [Surges](surges.md) | What goes far beyond the usual load waits in the writer, so that prices stay fresh |
| [One credit for feeds](feed-credit.md) | It replaces the window and the surge limit |
| [One beat](beat.md) | Busy writers begin their rounds together, and receipts overlap with witnesses on slow disks |
| [Reads without the metadata](reads-without-metadata.md) | The newest state of all writers and indexers stands in for the leader's |
| [Falling back](fallback.md) | Each writer judges a silent backend for itself, and nothing is stored |
| [Leaving a service before its backend](late-services.md) | A writer moves its shards to a quick object-log service, and uploaders follow the bytes |
| [Switch plans](switch-plans.md) | The metadata holds waves and a step number, and each coordinator times the soak |
| [Draining](drain.md) | A copy gets a segment id of its own, and metadata members change by restarting together |
| [Removing nodes](removals.md) | A broker leaves only when no segment names it |
| [Bounding the producer table](producer-table.md) | Ranges of dates stand for the producers that a shard has forgotten |
| [One time for the cluster](cluster-time.md) | Each node takes the median of five clocks |
| [Ages in running time](running-time.md) | Only time that a monotonic clock saw pass ages anything |
| [A guard that compares](guard-that-compares.md) | A switch is rolled back only for lasting trouble that its source does not share |
| [The time of an idle shard](idle-time.md) | Its writer probes the backend and records the time in the metadata, so no position is used |

## Brokers

| Entry | Decision |
|---|---|
| [Holes and seals](broker-holes.md) | A broker holds any set of blocks, and keeps seals only in memory |
| [Layout on disk](broker-layout.md) | One shared journal, regrouped by segment late |
| [Dealing shards to brokers](broker-placement.md) | Shards are lined up by owner, and the line is cut evenly |
| [The highest rate](highest-rate.md) | The bytes in rotation bound one machine, so large segments roll sooner |
| [Thirty terabytes](thirty-terabytes.md) | Packed chains and merged files keep a long history cheap |
| [Damage on a broker](broker-damage.md) | Receipts tell what it has lost from what it never had |

## Object storage

| Entry | Decision |
|---|---|
| [The fence](object-fence.md) | It is stored in both the metadata and the bucket, and an uploader checks either |
| [Second copies](object-hedging.md) | Every object is put twice at once, and batches ride in the next object too while bandwidth allows |
| [The bill](bill.md) | Services in their writer's zone, and settings for zstd streams between zones and for fewer PUTs |
| [A cheaper log on objects](cheaper-objects.md) | Compressed runs, one uploader in each zone, and other zones read the bucket |
| [Windows](object-windows.md) | Each few seconds are stored again by shard, for readers and compaction |
| [The bundled store](object-store-replication.md) | A versioned register for each key, with no leader |
| [Damage in the bundled store](store-damage.md) | An inventory lists every object, so a missing file is no delete |
| [Knowing the bucket](bucket-label.md) | A label in the bucket is recorded once in the metadata |
| [What is assumed of a bucket](bucket-assumptions.md) | Each assumption is dropped, checked in every answer, or tried |
| [Moving a bucket](bucket-move.md) | The metadata closes it, every incarnation is fenced, and the copy gets a label of its own |
| [Late listings](late-listings.md) | Recovery asks for unlisted objects, from a watermark on |
| [Damaged objects](object-damage.md) | Only the segments whose tail one may hide wait |
| [Judging a bucket's lifecycle rules](lifecycle-rules.md) | A rule that is unread or not understood is never harmless |
| [Zones in the bundled store](guests-in-other-zones.md) | A key whose holders share a zone gets a copy in another |
| [Where a write on objects waits](wait-on-objects.md) | Each stage, beside the least that the store allows |
| [Uploads under a heavy load](heavy-uploads.md) | More PUTs as the load grows, spaced packing, and a longer lead-in |
| [Holes](holes.md) | An accepted loss inside a segment becomes a gap, and the rest is kept |
| [Following a move](following-a-move.md) | Nodes take the new bucket from their own files, and services start over inside their process |
| [A mirror in another bucket](mirror.md) | The log is packed again, and marks say what is whole |
| [Checking a second bucket](checking-a-second-bucket.md) | A copy counts once its own checksums pass in the target |

## Nodes and their messages

| Entry | Decision |
|---|---|
| [Threads](threading.md) | One loop does a node's protocol work and its socket IO |
| [The consensus library](consensus-library.md) | MicroRaft, behind a gate for old and empty disks |
| [Telling histories apart](eras.md) | Each leader begins an era, and any node that has seen another one stops the store |
| [The metadata feed](metadata-feed.md) | Nodes relay it in a tree |
| [The metadata archive](metadata-archive.md) | The bucket's users store it, and not the leader |
| [A leader that is cut off](metadata-failover.md) | Every member hears heartbeats, and followers pass requests on |
| [The leader decides](leader-decides.md) | The log holds the rows that a command changed, with a checksum |
| [Commands act at most once](client-sessions.md) | Client sessions, with a horizon in place of a clock |
| [Recovery](recovery.md) | A stopped cluster goes on in a new timeline, where every counter has jumped |
| [The brokers' log in the bucket](brokers-packs.md) | Idle object-log services copy it as packs, which replace a segment on brokers once they are read back whole |
| [Restore and reindex](restore.md) | Hourly bases, a replay that inverts nothing, and copies of whole documents behind the aliases' fence |
| [A check of recovery](check-of-recovery.md) | What an independent tester tried, and which tests became less strict |
| [The metadata's file](metadata-file.md) | Two marks tell damage from a torn write, and the list of members is stored |
| [Slow disks](slow-disks.md) | One monitor names them, for every role |
| [Slow HTTP clients](slow-clients.md) | Answers to reads have a bound of their own, and a stalled client loses its room |
| [The baseline](baseline.md) | The commit that later ones are measured against |
| [The JVMs' defaults](jvm-defaults.md) | G1 on huge pages for indexers, cheaper compiling, a longer warm-up, and one session |
| [The writes' tail](write-tail.md) | A warm-up that ran beside the load, late trims, shorter gaps, and windows that all left at once |
| [The acknowledgements' tail on brokers](brokers-tail.md) | Fewer waits and bytes on the brokers' disk |
| [Collectors, transport and stalls](memory-and-stalls.md) | Reserved heaps, G1 for the log's roles, and epoll |
| [Large messages](large-messages.md) | Large arrays travel beside their CBOR, so overload does not feed on itself |
| [TLS](tls.md) | Nodes use BoringSSL, and a client's token travels inside TLS |
| [Cliffs at the interfaces](interfaces.md) | The limit on producers is what a shard always keeps; other suspects were left alone |
| [Levels](levels.md) | A release talks at its own level and the one before, and a test holds the pinned schema |
| [Changing members](changing-members.md) | The metadata's members change one at a time, while it runs |
| [The peak's budget](peak-budget.md) | Every timing of the whole cluster, by kind of thread |
| [One plan of the heap](heap-plan.md) | One class has every role's shares, and the smallest heap limits the fields |
| [Telling a copied folder from the original](copied-folders.md) | In 0.7.0 a member's folder recorded its stamp's birth time. The wait for the archive has replaced it |
| [A side loop for a member's witness](side-loop.md) | Notes no longer share a thread with Raft |
| [Compiler profiles from a training run](trained-profiles.md) | 0.7.0's nodes could start with what a run of the whole had taught the compiler |
| [A warm start without profiles](warm-start.md) | Writers and object logs rehearse a switch. It replaces the profiles, which no operator got |
| [One record of who votes](who-votes.md) | Recovery, witnesses and `can-stop` all count by it |

## Documents and search

| Entry | Decision |
|---|---|
| [A write's verdict and later mappings](verdicts-and-later-mappings.md) | No change of a mapping alters a verdict, and 0.5.0's records are judged by its past versions |
| [What a name stood for](name-stands-for-an-index.md) | Long requests name their index's generation, and a moved name needs an index's own term |
| [Counting what analysis costs](counting-analysis.md) | Bytes and steps are counted as they are made, and others pass a costly index |
| [Shares of a gateway's workers](shares-of-workers.md) | Each token has a queue, and deadlines run while work waits |
| [Comparing pairs of features](pairs-of-features.md) | Generated pairs are sent to OpenSearch too |
| [Layout in Lucene](index-layout.md) | One index for many shards, with each changed document indexed once per refresh |
| [The store of a partition](partition-store.md) | Self-contained segments and a table of documents, so that a price changes without indexing |
| [Live columns](live-columns.md) | Values change in place, and a search still sees one instant |
| [One pass](one-pass.md) | Matching, ranking and facets share a window of documents |
| [What a search of one partition costs](search-cost.md) | Sketches, remembered buckets and one row of the cache for all segments, in place of a second engine |
| [The apply thread](apply-thread.md) | A get passes the writes to other documents, a flat patch is read once, and changed rows lie in blocks |
| [Applying once](applying-once.md) | One pass over a source, kept rows and marks bring a write to 0.6 of its cost |
| [Derived structures](derived-structures.md) | One way to build, follow, count and evict what searches derive from segments |
| [Facet rows](facet-rows.md) | Rows, bit planes and tallies, which gained less than their prototypes |
| [Flat postings](flat-postings.md) | Short fields' postings carry their norms, and ranking reads few hits' keys |
| [Nested summaries](nested-summaries.md) | Repeated filters and sorts by nested objects need no join |
| [What a query costs on its way](gateway-cost.md) | Filling one gateway pays, and batching does not |
| [One pool, one score](one-pool-one-score.md) | Searches share one pool of workers, and the loser of a hedge is cancelled |
| [Full copies, and queues that pass](full-copies.md) | Workers take their next search themselves, and a short queue costs time and no failures |
| [Followers](followers.md) | They read the log, and take only segments from their leader |
| [Few wide partitions](layout.md) | New ones are built from snapshots, and swapped in by one commit |
| [A query's path outside the partition](query-path.md) | Few warm gateways, gets in two round trips, and recounts of only the values in doubt. The survey stays |
| [A search's messages](search-messages.md) | Compact encoding, fewer sources, and shared reads of the metadata |
| [Storefront search](storefront-search.md) | Collapsing, highlights, query strings, functions and suggestions across partitions |
| [Nested objects](nested-objects.md) | Where a variant lives, so that its price is one cell |
| [Autocomplete, and shop platforms](shop-platforms.md) | Completions in plain postings, and the share of platforms' requests that work |
| [Feeds in and out](feeds.md) | Shards keep a name's last two sequences, an export copies the table, and old changes are replayed |
| [Scrolls](scrolls.md) | A snapshot under a live feed, and where its cursor lives |
| [A window of searches](search-window.md) | Why an overload went unrefused and then swung, and what does not grow with the load |
| [Overload of searches](search-overload.md) | Gateways refuse early, and tokens share the lanes |
| [Inverting a batch](batch-inversion.md) | A counting sort builds each refresh's segment, in place of Lucene's inverter |
| [The format of segments](segment-format.md) | Postings of its own and a radix sort halve inverting, and cut merging to a third |
| [Checked reads](checked-reads.md) | Checksums in memory guard every byte that Lucene reads |
| [Where a read's time goes](read-latency.md) | Reads go out while their freshness is confirmed, and idle lanes share large searches |
| [Scoring](index-wide-statistics.md) | A first round sums the statistics of the whole index's live documents |
| [Answering a search in one round](one-round.md) | Partitions search by their own statistics and the gateway corrects the scores; hedges go by the median of a search's partitions |
| [Sources that travel packed](packed-answers.md) | Indexers send sources as they are stored, and the gateway unpacks the page |
| [Outcomes and keys](write-outcomes.md) | The gateway asks a replica what a write did, and a key is claimed in the log |
| [Cold indexers](cold-indexers.md) | The first queries waited for the compiler, so a node warms up against a private cluster |
| [Deleting an index](index-deletion.md) | A drop record in every shard, so that the log alone decides |
| [Writing through an alias](writing-through-aliases.md) | Senders resolve it by a versioned table, and writers fence older versions |
| [Changing names](changing-names.md) | Every change is held at all writers, committed and released, and an index is committed before its first write |
| [Unknown outcomes](unknown-outcomes.md) | A write that may still land gets a 500, which no stock client resends |
| [Keeping rejections](rejections.md) | Ranges of positions, committed and snapshotted with the index |
| [Dynamic numbers](dynamic-numbers.md) | Each value goes into the one column that holds it exactly |
| [Limits that come back](limits-that-come-back.md) | The metadata commits a stretch of positions, so replicas refuse alike |
| [Tied hits](tied-hits.md) | A hash of the id orders them |
| [The memory of searches](search-memory.md) | One pool for the node, counted while answers are built |
| [Settings, analysers and dynamic rules](index-declarations.md) | Nothing that is declared later changes what became of an earlier write |
| [Rebuilding a replica](rebuilding-replicas.md) | Each source is tried in turn |
| [Ambiguous files](ambiguous-files.md) | `load` refuses by name where it would have to guess |
| [Which write chooses a new field's type](field-order.md) | A replica reads all shards' unapplied writes before it proposes a field |
| [Whose idempotency key it is](idempotency-keys.md) | A key belongs to its token's name |
| [A bound on deleted data](erasure.md) | Segments and snapshots are written again before their deleted data passes the bound |
| [Keeping Lucene's fields within the heap](field-memory.md) | Fields in segments have a budget |
| [Texts as tokens](token-texts.md) | Stored text is read four times as quickly, for a little more disk |
| [Foretelling the last hit](forecast-bar.md) | Ranking skips by a guess, and goes again if that was wrong |
| [Halving a query in a real cluster](search-under-writes.md) | A miss, and what stands in the way |
| [Segments, and the disk that others sync on](steady-disk.md) | Files are synced and freed in pieces |
| [What indexers send to the disk](merge-bytes.md) | Fewer large merges, later write-back, and changed rows as deltas |
| [An indexer's cores at the peak](indexing-cost.md) | Cheaper inverting and merging, and why text showed late |
| [A copy that wakes far behind](waking-far-behind.md) | It takes a peer's files or the snapshot |
| [Synced checkpoints](synced-checkpoints.md) | A copy reopens its own files after a power loss |
| [Points as one column of numbers](points.md) | Nearby searches, timed beside OpenSearch's |
| [A reload that keeps live prices](reload.md) | The writes since the file are logged again, each once |
| [Telling the cluster's writes from clients'](derived-writes.md) | One function says which writes a reload repeats |
| [Partitions report their own claims](claim-reports.md) | No replica reads other partitions' log for a new field |

## Many machines

| Entry | Subject |
|---|---|
| [The search tier, run whole](search-tier-under-load.md) | Overload multiplied the inverting, so followers now wait for a leader that moves on |
| [The search tier on real machines](search-tier-on-machines.md) | A quarter of the full cluster: what held, and what did not |
| [Searching 60 sets of replicas](search-fan-out.md) | Each is asked for its share of the hits, and retries back off |
| [Snapshots against the object log](snapshot-traffic.md) | Uploads are spread over their period, and the store gives them their own lane |
| [Placing shards by load](placement.md) | Only hot shards get a weight, and it lives in the metadata |
| [Ten times larger](ten-times-larger.md) | On paper: what would break first, and the remedies |
| [Many load generators](many-generators.md) | They share out the shards, so the verdict is unchanged |

## Checking the work

| Entry | Subject |
|---|---|
| [Can the checks fail?](guards.md) | Fifteen guards were removed in turn, to see what notices |
| [The independent check](independent-check.md) | A recorder and a judge that share no code with the product |
| [A check of names, eras, ages and bucket moves](check-of-names-eras-and-moves.md) | Two bugs of `move-bucket`, and the tests that became less strict |
| [A check of scrolls, declarations and refreshes](check-of-scrolls-and-declarations.md) | Two ways to stop a node, and two for a scroll to skip or repeat hits |
| [A check of the last fixes](check-of-the-last-fixes.md) | A deletion that a recovery lacks, an alias that takes no writes, and two tests that were behind |
| [The last check of the testers' cases](last-check-of-cases.md) | 250 cases on real processes: one new crash, and eleven that need another set-up |
| [A check of the fixes of losses](check-of-the-fixes-of-losses.md) | Each fix on real processes, and what a drain, a gap and an added object log broke |
| [Overtaking a write that waits](overtaking.md) | How a shard goes on past a new field while the metadata is away |
| [A check of detours, and of reads without the metadata](check-of-detours-and-outage-reads.md) | Three bugs where the code went beyond its model, and the changed tests |
| [A check of restores, reindexes and feeds](check-of-restores-and-feeds.md) | Two ways for a reindex to lose writes, and one for the feed to leave some out |
| [A check of the archive and rollouts](check-of-the-archive-and-rollouts.md) | An outage of the metadata stopped the copy of the log; drafts, surges and tokens held |
| [The promises, checked](readings/promises-checked.md) | Which held, broke or went unchecked in a record of clients' requests |
| [The promises, checked before 0.5.0](readings/promises-checked-again.md) | Five runs on busy cores, two of which did not recover, and four changed tests |
| [The last check before 0.5.0](last-check.md) | Every kind of fault run, an upgrade from 0.4.0, and why runs on busy cores did not turn green |
| [Moves in the simulator](readings/moves.md) | Addresses that change hands, and changes of members beside a bad disk |
| [Waits under faults](waits-under-faults.md) | The worst day and catching up, on real processes |
| [Long runs](soak.md) | Hours of faults on real processes, a million seeds, true power loss, overload and damage |
| [Removed guards](removed-guards.md) | How many seeds fail without each guard, and which removals no seed notices |
| [A review of the design](review.md) | What was written twice, what nothing used, and what was left |
| [Second readings](readings) | Each protocol was read line by line by someone who had not written it |
| [Simulating everything](simulating-everything.md) | Gateways and indexers run in the simulator, and faults are aimed until a missing guard shows |
| [Tiers of tests](test-tiers.md) | Slow classes are tagged, and classes run side by side in separate JVMs |
| [The retail catalog](retail-catalog.md) | What it costs beside a real one, and how its searches are judged |
| [What the new checks cost](cost-of-safety.md) | A few percent of the indexers' CPU, spread thinly, and a cold start that was won back |
| [What the fixes of 0.4.0 cost](cost-of-correctness.md) | Release 0.3.0 against the new code, on one machine |
| [Measurements of 0.1.0 to 0.3.0](earlier-measurements.md) | One machine, many machines, Kafka, OpenSearch and 30 TB |
| [Spot measurements](spot-measurements.md) | Loading a file, and following the runbook under load |
| [The Java client's HTTP](http-client.md) | Netty connections in place of the JDK's client |
| [The storefront's faults](storefront-faults.md) | Runs of overload and outages, a slow start that was not kept, and when to leave a slow store |
| [A quarter of the storefront](storefront-quarter.md) | The first speed work in a whole cluster, beside 0.4.0 |
| [One partition on real machines](one-partition-on-machines.md) | What the network costs, before the full size is tried |
| [The storefront at full size](full-size.md) | What 720 cores hold, what faults cost there, and where the cores go |
| [Where the time goes at full size](where-the-time-goes.md) | Each phase beside its limit, and why the last machines were last |
| [The peak in 0.8.0](full-size-0.8.md) | The same tables before and after its work on speed, and what stands in the way |
| [Faults at the brief's number of nodes](faults-at-full-size.md) | Power losses on 197 nodes, and the storm of searches that kept them from ending |
| [The scenarios of overload, on four cores](overload-on-four-cores.md) | What each showed |
| [Running in containers](containers.md) | Who says that a cluster is new, probes, handing over, limited tokens, and why erasure waits |
| [Witnesses](witnesses.md) | Which disks note a shard's end, and what that costs |
| [The names of packs](pack-names.md) | How the copy of the brokers' log is found without a listing |
| [Differences that stay](differences-that-stay.md) | Why some answers are not OpenSearch's, and suspected wrong answers |
| [Suspected crashes](suspected-crashes.md) | What came of each |
| [Loosened tests, made strict again](strict-again.md) | What each then showed |
| [Suspected waits](suspected-waits.md) | Which of them happen |
| [A check of the changed tests of 0.7.0](check-of-changed-tests-0.7.md) | The outside judge of deletions and `PacerTest` are weaker |
| [A check of changed tests](check-of-changed-tests.md) | Which tests were loosened, and why a moved segment's bytes can stay on a broker |
| [The last check of 0.6.0](last-check.md) | Recorded runs under faults, and which promises they show to hold |
| [A check of the write path of 0.7.0](check-of-the-write-path-0.7.md) | Elections, power losses, an upgrade and switches on real processes: nothing lost, and some late answers on full cores |
| [The last check of the promises of 0.7.0](last-check-of-the-promises-0.7.md) | Recorded runs under faults: each promise held, or not checked, with its waits |
| [The last check of the cases](last-check-of-cases-0.7.md) | 293 cases of old bugs and faults, and an upgrade from 0.6.0 with restores |
| [The table of keys](value-keys.md) | The metadata's keys are declared once and pinned; their types and old data stay where they were |
| [Many changes at once](working-side-by-side.md) | What a shared machine cost |
| [The first checks of 0.8.0](first-checks-0.8.md) | What testers found before and after its fixes, and which promises a record reached |

## Bugs

[Fixes by release](fixes-by-release.md) sums them up to 0.6.0. Each bug that was found in 0.3.0 or later has a file of its own in [bugs](bugs), named after its kind and number, such as [loss-1](bugs/loss-1.md). These lists have the earlier ones, and what found them.

| By | Lists |
|---|---|
| Storage | [Brokers](bugs/broker.md), [Object log](bugs/object-log.md), [Object store](bugs/object-store.md), [Metadata](bugs/metadata.md) |
| Documents and search | [Indexers](bugs/indexer.md), [Search](bugs/search.md), [Document API](bugs/documents.md) |
| Interfaces and tools | [Gateway and `load`](bugs/gateway.md), [Public interfaces](bugs/interfaces.md), [Host, node and command](bugs/host.md), [Switch plans](bugs/operating.md), [Scenario runner](bugs/bench.md) |
| How they were found | [The independent check](bugs/independent.md), [Runs on real processes](bugs/real-processes.md), [Runs on many machines](bugs/scale.md) |
