package dev.shardlog.index.files;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.codecs.Codec;
import org.apache.lucene.codecs.FilterCodec;
import org.apache.lucene.codecs.NormsConsumer;
import org.apache.lucene.codecs.NormsFormat;
import org.apache.lucene.codecs.NormsProducer;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SegmentReadState;
import org.apache.lucene.index.SegmentWriteState;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * Lucene's own codec, with the same files, except that writing postings reads each field's norms only once. Lucene reads
 * them again for every term. If even one document lacks the field, each reading searches the list of those that have it from
 * its start, and that would be a third of the cost of a small segment.
 */
public final class NormsOnceCodec extends FilterCodec {
    public NormsOnceCodec() {
        super(Codec.getDefault().getName(), Codec.getDefault());
    }

    @Override
    public NormsFormat normsFormat() {
        return new NormsFormat() {
            @Override
            public NormsConsumer normsConsumer(SegmentWriteState state) throws IOException {
                return delegate.normsFormat().normsConsumer(state);
            }

            @Override
            public NormsProducer normsProducer(SegmentReadState state) throws IOException {
                return new Producer(delegate.normsFormat().normsProducer(state), state.segmentInfo.maxDoc(), false);
            }
        };
    }

    /** One field's norms, of a byte each as BM25 makes them. */
    private record Norms(int field, int[] docs, byte[] values, int count) {}

    private static final class Producer extends NormsProducer {
        private final NormsProducer files;
        private final int maxDoc;
        private final boolean forOneThread;
        private @Nullable Norms last;

        Producer(NormsProducer files, int maxDoc, boolean forOneThread) {
            this.files = files;
            this.maxDoc = maxDoc;
            this.forOneThread = forOneThread;
        }

        @Override
        public NormsProducer getMergeInstance() {
            return new Producer(files.getMergeInstance(), maxDoc, true);
        }

        @Override
        public NumericDocValues getNorms(FieldInfo field) throws IOException {
            if (!forOneThread) {
                return files.getNorms(field);
            }
            if (last == null || last.field() != field.number) {
                last = read(field);
            }
            return new Cursor(last, maxDoc - last.count());
        }

        private Norms read(FieldInfo field) throws IOException {
            NumericDocValues norms = files.getNorms(field);
            int[] docs = new int[0];
            byte[] values = new byte[0];
            int count = 0;
            for (; norms.nextDoc() != NO_MORE_DOCS; count++) {
                docs = ArrayUtil.grow(docs, count + 1);
                values = ArrayUtil.grow(values, count + 1);
                docs[count] = norms.docID();
                values[count] = (byte) norms.longValue();
            }
            return new Norms(field.number, docs, values, count);
        }

        @Override
        public void checkIntegrity() throws IOException {
            files.checkIntegrity();
        }

        @Override
        public void close() throws IOException {
            files.close();
        }
    }

    private static final class Cursor extends NumericDocValues {
        private final Norms norms;
        private final int lacking;
        private int place;
        private int doc = -1;

        Cursor(Norms norms, int lacking) {
            this.norms = norms;
            this.lacking = lacking;
        }

        @Override
        public boolean advanceExact(int target) {
            doc = target;
            if (lacking == 0) {
                place = target;
                return target < norms.count();
            }
            // A document's place is its number, less those before it that lack the field.
            int end = Math.min(target + 1, norms.count());
            int found = Arrays.binarySearch(norms.docs(), Math.clamp(target - lacking, place, end), end, target);
            place = found < 0 ? ~found : found;
            return found >= 0;
        }

        @Override
        public int advance(int target) {
            if (target < norms.count() + lacking) {
                advanceExact(target);
            } else {
                place = norms.count();
            }
            doc = place < norms.count() ? norms.docs()[place] : NO_MORE_DOCS;
            return doc;
        }

        @Override
        public int nextDoc() {
            return advance(doc + 1);
        }

        @Override
        public long longValue() {
            return norms.values()[place];
        }

        @Override
        public int docID() {
            return doc;
        }

        @Override
        public long cost() {
            return norms.count();
        }
    }
}
