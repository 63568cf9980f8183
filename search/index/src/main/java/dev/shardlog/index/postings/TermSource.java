package dev.shardlog.index.postings;

import java.io.IOException;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** One field of one input of a merge. */
sealed interface TermSource {
    int AHEAD_BYTES = 8000;

    @Nullable
    BytesRef next() throws IOException;

    /** Adds the live postings of its present term. */
    void copyTo(BlockWriter out) throws IOException;

    static TermSource of(Terms terms, IndexOptions options, DocMap map) throws IOException {
        return terms instanceof FieldTerms own
                ? new Blocks(own.newTermReader(AHEAD_BYTES), own.newBlockReader(AHEAD_BYTES), map)
                : new Foreign(terms.iterator(), options, map);
    }

    /** A field in this format, which is copied a block at a time. */
    record Blocks(TermReader terms, BlockReader blocks, DocMap map) implements TermSource {
        @Override
        public @Nullable BytesRef next() throws IOException {
            return terms.next();
        }

        @Override
        public void copyTo(BlockWriter out) throws IOException {
            blocks.start(terms);
            while (blocks.next()) {
                out.copy(blocks, map);
            }
        }
    }

    /** Any other: the keywords of a new batch, a column that has changed, or a segment in Lucene's format. */
    final class Foreign implements TermSource {
        private final TermsEnum terms;
        private final DocMap map;
        private final int flags;
        private @Nullable PostingsEnum postings;

        Foreign(TermsEnum terms, IndexOptions options, DocMap map) {
            this.terms = terms;
            this.map = map;
            this.flags = switch (options) {
                case DOCS -> PostingsEnum.NONE;
                case DOCS_AND_FREQS -> PostingsEnum.FREQS;
                default -> PostingsEnum.POSITIONS;
            };
        }

        @Override
        public @Nullable BytesRef next() throws IOException {
            return terms.next();
        }

        @Override
        public void copyTo(BlockWriter out) throws IOException {
            postings = terms.postings(postings, flags);
            out.copy(postings, flags != PostingsEnum.NONE, map);
        }
    }
}
