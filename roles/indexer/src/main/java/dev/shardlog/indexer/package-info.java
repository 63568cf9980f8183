/**
 * The indexer: it applies the log to Lucene, answers gets and searches, and keeps snapshots.
 *
 * <p>{@link dev.shardlog.indexer.Indexer} serves the requests and has one {@code Holding} for each of its partitions.
 * A holding opens the partition's files, or has {@code Download} rebuild them, and then runs a {@code Replica}, which
 * moves writes along on the loop:
 *
 * <pre>
 * LogSource -&gt; Applier (apply lane) -&gt; changed documents -&gt; Store (index lane) -&gt; Searches (search lanes)
 * </pre>
 *
 * <p>What a write means is in {@code Applier}, {@code JsonObject} and {@code DocumentWalker}; none of it depends on
 * time or on when a refresh happens. What Lucene holds is in {@code Schema}. {@code Snapshots} decides when to upload
 * and what to delete, {@code Upload} does it, and {@code Snapshot} and {@code Manifest} are the stored forms.
 *
 * <p>{@code Searches} runs the rounds of a search. {@code Translator} makes Lucene's query, first for {@code Survey}
 * to count its terms with {@code LiveCounts}, and then for {@code Scoring}, which has the sums of all indexers.
 * {@code HitFinder} and {@code Aggregator} read what it matches.
 */
package dev.shardlog.indexer;
