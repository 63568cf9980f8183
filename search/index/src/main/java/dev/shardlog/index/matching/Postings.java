package dev.shardlog.index.matching;

import dev.shardlog.index.columns.DocSet;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.search.similarities.Similarity;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * One term of one segment, decoded. Each of its documents has a <b>place</b>, counted from 0, and in a text also a <b>kind</b>: its
 * frequency and its norm, which are all that its score depends on. Any thread may call.
 */
public final class Postings {
    /** A kind has this for any frequency from here on. */
    static final int HIGH_FREQUENCY = 255;

    /** A term in more than one of this many documents gets a bitset: up to four times the size, and far quicker to join. */
    private static final int FREQUENT = 128;

    /** A list of this many is quick in a segment of any size. */
    private static final int FEW = 32;

    /** Up to this many documents are all peaks, since reading them takes less than choosing. */
    private static final int FEW_FOR_PEAKS = 128;

    /** Of its own objects and those of its peaks. */
    private static final int OBJECT_BYTES = 192;

    private static final int[] NO_NUMBERS = {};
    private static final char[] NO_KINDS = {};
    static final Postings ABSENT = listed(NO_NUMBERS, NO_KINDS);

    private final DocSet docs;

    /** By place. There are none if the field has no norms, and no document repeats the term. */
    private final char[] kinds;

    /** For each two words of a bitset, the place of their first document. */
    private final int[] ranks;

    /** The places with a {@link #HIGH_FREQUENCY}, and their true frequencies. */
    private final int[] highPlaces;

    private final int[] highFrequencies;
    private final long ceiling;
    private volatile @Nullable Peaks peaks;

    /** Gives each of some rising documents' kinds its norm. */
    interface Norms {
        void addTo(int[] docs, char[] kinds) throws IOException;
    }

    private Postings(DocSet docs, char[] kinds, int[] highPlaces, int[] highFrequencies) {
        this.docs = docs;
        this.kinds = kinds;
        this.highPlaces = highPlaces;
        this.highFrequencies = highFrequencies;
        this.ranks = kinds.length > 0 && docs instanceof DocSet.Marked marked
                ? ranksOf(marked.bits().getBits())
                : NO_NUMBERS;
        this.ceiling = Ceiling.of(kinds);
    }

    /** None of them may have a {@link #HIGH_FREQUENCY}. */
    static Postings listed(int[] docs, char[] kinds) {
        return new Postings(new DocSet.Listed(docs), kinds, NO_NUMBERS, NO_NUMBERS);
    }

    private static int[] ranksOf(long[] words) {
        int[] ranks = new int[Math.ceilDiv(words.length, 2)];
        for (int i = 1; i < ranks.length; i++) {
            ranks[i] = ranks[i - 1] + Long.bitCount(words[2 * i - 2]) + Long.bitCount(words[2 * i - 1]);
        }
        return ranks;
    }

    static boolean isListed(int count, int maxDoc) {
        return count <= Math.max(FEW, maxDoc / FREQUENT);
    }

    /** @param norms null if the field has none */
    static Postings load(LeafReader segment, Term term, @Nullable Norms norms) throws IOException {
        TermsEnum terms = Terms.getTerms(segment, term.field()).iterator();
        return terms.seekExact(term.bytes()) ? load(terms, segment.maxDoc(), norms) : ABSENT;
    }

    /** The term that they are at. */
    static Postings load(TermsEnum terms, int maxDoc, @Nullable Norms norms) throws IOException {
        int count = terms.docFreq();
        boolean repeats = terms.totalTermFreq() > count;
        if (!repeats && norms == null && !isListed(count, maxDoc)) {
            FixedBitSet bits = new FixedBitSet(maxDoc);
            bits.or(terms.postings(null, PostingsEnum.NONE));
            return new Postings(new DocSet.Marked(bits, count), NO_KINDS, NO_NUMBERS, NO_NUMBERS);
        }

        int[] listed = new int[count];
        char[] kinds = repeats || norms != null ? new char[listed.length] : NO_KINDS;
        IntArrayList highPlaces = new IntArrayList(0);
        IntArrayList highFrequencies = new IntArrayList(0);
        PostingsEnum postings = terms.postings(null, repeats ? PostingsEnum.FREQS : PostingsEnum.NONE);
        for (int place = 0; place < listed.length; place++) {
            listed[place] = postings.nextDoc();
            int frequency = repeats ? postings.freq() : 1;
            if (frequency >= HIGH_FREQUENCY) {
                highPlaces.add(place);
                highFrequencies.add(frequency);
            }
            if (kinds.length > 0) {
                kinds[place] = kindOf(Math.min(frequency, HIGH_FREQUENCY), 0);
            }
        }
        if (norms != null) {
            norms.addTo(listed, kinds);
        }
        DocSet docs = isListed(listed.length, maxDoc) ? new DocSet.Listed(listed) : marked(listed, maxDoc);
        return highPlaces.isEmpty()
                ? new Postings(docs, kinds, NO_NUMBERS, NO_NUMBERS)
                : new Postings(docs, kinds, highPlaces.toArray(), highFrequencies.toArray());
    }

    private static DocSet marked(int[] docs, int maxDoc) {
        FixedBitSet bits = new FixedBitSet(maxDoc);
        long[] words = bits.getBits();
        for (int doc : docs) {
            words[doc >> 6] |= 1L << doc;
        }
        return new DocSet.Marked(bits, docs.length);
    }

    static char kindOf(int frequency, int norm) {
        return (char) ((frequency << Byte.SIZE) | norm);
    }

    /** At most {@link #HIGH_FREQUENCY}. */
    static int frequencyOf(int kind) {
        return kind >>> Byte.SIZE;
    }

    static int normOf(int kind) {
        return kind & 0xff;
    }

    public DocSet docs() {
        return docs;
    }

    /** Reads the start of its arrays, and returns a number of no meaning. */
    int touch() {
        int length = docs instanceof DocSet.Marked marked ? marked.bits().getBits().length : docs.count();
        return length + kinds.length + ranks.length;
    }

    char[] kinds() {
        return kinds;
    }

    /** Negative if the document lacks the term. It must have kinds. */
    int placeOf(int doc) {
        return switch (docs) {
            case DocSet.Listed(int[] listed) -> Arrays.binarySearch(listed, doc);
            case DocSet.Marked(FixedBitSet bits, int _) -> bits.get(doc) ? placeIn(bits.getBits(), doc) : -1;
        };
    }

    /** The place of a document that the words of its bitset have. */
    int placeIn(long[] words, int doc) {
        int word = doc >> 6;
        return ranks[word >> 1]
                + Long.bitCount(words[word & ~1] & -(long) (word & 1))
                + Long.bitCount(words[word] & ((1L << doc) - 1));
    }

    int frequencyAt(int place) {
        int frequency = frequencyOf(kinds[place]);
        return frequency < HIGH_FREQUENCY ? frequency : highFrequencies[Arrays.binarySearch(highPlaces, place)];
    }

    /** No document has the term more often. */
    int mostFrequency() {
        return highFrequencies.length == 0
                ? Ceiling.mostFrequency(ceiling)
                : Arrays.stream(highFrequencies).max().orElseThrow();
    }

    /** How often some documents have the term after the first time. */
    public long repeatsAmong(FixedBitSet some) {
        long repeats = 0;
        if (mostFrequency() > 1) {
            int[] all = listed();
            for (int place = 0; place < all.length; place++) {
                repeats += some.get(all[place]) ? frequencyAt(place) - 1 : 0;
            }
        }
        return repeats;
    }

    /** By place. Not to be changed. */
    int[] listed() {
        return switch (docs) {
            case DocSet.Listed(int[] listed) -> listed;
            case DocSet.Marked(FixedBitSet bits, int count) -> {
                int[] listed = new int[count];
                bits.intoArray(0, bits.length(), 0, listed);
                yield listed;
            }
        };
    }

    float bestScore(Similarity.SimScorer similarity) {
        return Ceiling.bestScore(ceiling, mostFrequency(), similarity);
    }

    /** Those of a bitset are found when it is first needed for ranking. */
    Peaks peaks(Similarity.SimScorer similarity) {
        if (docs instanceof DocSet.Listed(int[] listed)) {
            return new Peaks(listed, kinds, Ceiling.EMPTY);
        }
        Peaks known = peaks;
        if (known == null) {
            known = kinds.length <= FEW_FOR_PEAKS
                    ? new Peaks(listed(), kinds, Ceiling.EMPTY)
                    : Peaks.of(((DocSet.Marked) docs).bits().getBits(), kinds, similarity);
            peaks = known;
        }
        return known;
    }

    long bytes() {
        long ofPeaks = docs instanceof DocSet.Marked
                ? 6L * kinds.length / Peaks.SHARE + 4L * Math.min(kinds.length, FEW_FOR_PEAKS)
                : 0;
        long arrays = docs.bytes() + 2L * kinds.length + 4L * ranks.length + 8L * highPlaces.length + ofPeaks;
        return docs.count() == 0 ? 0 : OBJECT_BYTES + arrays;
    }
}
