package dev.shardlog.index.postings;

import java.io.IOException;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/** Where a field lies in the two files, and its statistics. Its terms end where their index begins. */
record FieldSummary(
        long termsAt,
        long indexAt,
        long postingsEnd,
        long terms,
        long sumDocFreq,
        long sumTotalTermFreq,
        int docCount) {
    static FieldSummary read(DataInput in) throws IOException {
        return new FieldSummary(
                in.readVLong(),
                in.readVLong(),
                in.readVLong(),
                in.readVLong(),
                in.readVLong(),
                in.readVLong(),
                in.readVInt());
    }

    void write(DataOutput out) throws IOException {
        out.writeVLong(termsAt);
        out.writeVLong(indexAt);
        out.writeVLong(postingsEnd);
        out.writeVLong(terms);
        out.writeVLong(sumDocFreq);
        out.writeVLong(sumTotalTermFreq);
        out.writeVInt(docCount);
    }
}
