package dev.shardlog.index.aggregations;

import dev.shardlog.index.columns.ColumnReader;
import dev.shardlog.index.columns.Entries;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.query.model.Key;
import java.io.IOException;
import org.apache.lucene.util.IOSupplier;

/** Says which buckets of an aggregation a value belongs to. Buckets have small numbers, from 0 up. */
interface Grouping {
    /** Turns a batch of documents' values into their buckets. No pair is repeated, and each bucket's documents rise. */
    interface Grouper {
        Entries group(Entries values) throws IOException;
    }

    /** @param column opens the keyword's, which a grouping of numbers has no need of */
    Grouper open(SearchedSegment segment, IOSupplier<ColumnReader> column) throws IOException;

    /** Every bucket that has been given so far has a lower number. */
    int size();

    Key keyOf(int bucket);

    /** A bucket with a lower one has a lower key. It is far quicker to read than the key. */
    default long prefixOf(int bucket) {
        return keyOf(bucket).number();
    }

    /** Negative if no bucket has the key. */
    int bucketOf(Key key);

    /** Whether several threads may use it at once. */
    default boolean isShared() {
        return false;
    }
}
