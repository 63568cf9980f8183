package dev.shardlog.index.segment;

import java.io.IOException;
import org.apache.lucene.codecs.FieldsConsumer;
import org.apache.lucene.codecs.FieldsProducer;
import org.apache.lucene.codecs.NormsProducer;
import org.apache.lucene.codecs.PostingsFormat;
import org.apache.lucene.codecs.lucene104.Lucene104Codec;
import org.apache.lucene.codecs.lucene104.Lucene104PostingsFormat;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.Fields;
import org.apache.lucene.index.FilterNumericDocValues;
import org.apache.lucene.index.MergeState;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SegmentReadState;
import org.apache.lucene.index.SegmentWriteState;
import org.apache.lucene.search.DocIdSetIterator;
import org.jspecify.annotations.Nullable;

/** Lucene's codec, with its name and its bytes, and two short cuts in writing postings. */
public final class QuickCodec extends Lucene104Codec {
    private final PostingsFormat stock = new Lucene104PostingsFormat();
    private final PostingsFormat quick = new PostingsFormat(stock.getName()) {
        @Override
        public FieldsConsumer fieldsConsumer(SegmentWriteState state) throws IOException {
            return new Writer(stock.fieldsConsumer(state), state.segmentInfo.maxDoc());
        }

        @Override
        public FieldsProducer fieldsProducer(SegmentReadState state) throws IOException {
            return stock.fieldsProducer(state);
        }
    };

    @Override
    public PostingsFormat getPostingsFormatForField(String field) {
        return quick;
    }

    private static final class Writer extends FieldsConsumer {
        private final FieldsConsumer stock;
        private final int documents;

        Writer(FieldsConsumer stock, int documents) {
            this.stock = stock;
            this.documents = documents;
        }

        /** A single source with no deletions, as a draft is, needs no interleaving and no new document numbers. */
        @Override
        public void merge(MergeState sources, NormsProducer norms) throws IOException {
            if (sources.fieldsProducers.length == 1 && sources.liveDocs[0] == null && !sources.needsIndexSort) {
                write(sources.fieldsProducers[0], norms);
            } else {
                super.merge(sources, norms);
            }
        }

        @Override
        public void write(Fields fields, NormsProducer norms) throws IOException {
            stock.write(fields, new NormsInArray(norms, documents));
        }

        @Override
        public void close() throws IOException {
            stock.close();
        }
    }

    /**
     * Lucene asks for the norms anew with each term, and scans them from their start if any document lacks the field.
     * It asks only about documents that have the term, so one field's array need not be cleared for the next.
     */
    private static final class NormsInArray extends NormsProducer {
        private final NormsProducer stored;
        private final byte[] norms;
        private @Nullable FieldInfo field;
        private @Nullable NumericDocValues byDocument;

        NormsInArray(NormsProducer stored, int documents) {
            this.stored = stored;
            this.norms = new byte[documents];
        }

        @Override
        public NumericDocValues getNorms(FieldInfo wanted) throws IOException {
            if (byDocument == null || !wanted.equals(field)) {
                field = wanted;
                byDocument = load(stored.getNorms(wanted));
            }
            return byDocument;
        }

        private NumericDocValues load(NumericDocValues all) throws IOException {
            for (int doc = all.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = all.nextDoc()) {
                norms[doc] = (byte) all.longValue();
            }
            return new FilterNumericDocValues(all) {
                private int doc;

                @Override
                public boolean advanceExact(int target) {
                    doc = target;
                    return true;
                }

                @Override
                public long longValue() {
                    return norms[doc];
                }
            };
        }

        @Override
        public void checkIntegrity() {}

        @Override
        public void close() {}
    }
}
