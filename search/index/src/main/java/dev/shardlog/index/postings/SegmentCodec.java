package dev.shardlog.index.postings;

import java.io.IOException;
import org.apache.lucene.codecs.FieldsConsumer;
import org.apache.lucene.codecs.FieldsProducer;
import org.apache.lucene.codecs.FilterCodec;
import org.apache.lucene.codecs.PostingsFormat;
import org.apache.lucene.codecs.lucene104.Lucene104Codec;
import org.apache.lucene.index.SegmentReadState;
import org.apache.lucene.index.SegmentWriteState;

/**
 * Lucene's codec with this package's postings. A segment names its codec, so those that Lucene's own wrote open and merge too.
 * The name stands for all the formats together: another delegate needs another name.
 */
public final class SegmentCodec extends FilterCodec {
    static final int VERSION = 1;

    private static final String NAME = "Shardlog1";
    private static final PostingsFormat POSTINGS = new PostingsFormat(NAME) {
        @Override
        public FieldsConsumer fieldsConsumer(SegmentWriteState state) {
            return new FieldsWriter(state);
        }

        @Override
        public FieldsProducer fieldsProducer(SegmentReadState state) throws IOException {
            return FieldsReader.open(state);
        }
    };

    /** Each has Lucene's header, with a magic number, the version and the segment's id, and its footer, with a checksum. */
    enum File {
        TERMS("ShardlogTerms", "trm"),
        POSTINGS("ShardlogPostings", "pst");

        final String format;
        final String extension;

        File(String format, String extension) {
            this.format = format;
            this.extension = extension;
        }
    }

    public SegmentCodec() {
        super(NAME, new Lucene104Codec());
    }

    @Override
    public PostingsFormat postingsFormat() {
        return POSTINGS;
    }
}
