package dev.shardlog.index.details;

import dev.shardlog.index.matching.Budget;
import java.text.BreakIterator;
import java.text.CharacterIterator;
import java.text.StringCharacterIterator;
import java.util.BitSet;

/**
 * Where the sentences or the words of a text end. It walks forward once, since a {@link BreakIterator} that is asked about a place
 * may go back to the text's start each time.
 */
final class Boundaries {
    /** The text's length has paid for these. Rules that look far ahead can need many more. */
    private static final int FREE_READS_PER_CHAR = 4;

    private final BreakIterator breaks;
    private final Budget budget;
    private final BitSet known = new BitSet();
    private int length;
    private int reached;
    private long freeReads;

    Boundaries(BreakIterator breaks, Budget budget) {
        this.breaks = breaks;
        this.budget = budget;
    }

    void enter(String text) {
        length = text.length();
        freeReads = FREE_READS_PER_CHAR * (length + 1L);
        reached = 0;
        known.clear();
        known.set(0);
        breaks.setText(new CountedText(new StringCharacterIterator(text)));
        breaks.first();
    }

    /** The last one before a place above 0. */
    int before(int place) {
        walkPast(place - 1);
        return known.previousSetBit(place - 1);
    }

    /** The first one after a place, or the text's end. */
    int after(int place) {
        walkPast(place);
        return place < length ? known.nextSetBit(place + 1) : length;
    }

    private void walkPast(int place) {
        while (reached <= place && reached < length) {
            int next = breaks.next();
            reached = next == BreakIterator.DONE ? length : next;
            known.set(reached);
        }
    }

    private final class CountedText implements CharacterIterator {
        private final CharacterIterator text;

        CountedText(CharacterIterator text) {
            this.text = text;
        }

        @Override
        public char next() {
            if (--freeReads < 0) {
                budget.spendOnDetails(1);
            }
            return text.next();
        }

        @Override
        public char previous() {
            return text.previous();
        }

        @Override
        public char first() {
            return text.first();
        }

        @Override
        public char last() {
            return text.last();
        }

        @Override
        public char current() {
            return text.current();
        }

        @Override
        public char setIndex(int place) {
            return text.setIndex(place);
        }

        @Override
        public int getBeginIndex() {
            return text.getBeginIndex();
        }

        @Override
        public int getEndIndex() {
            return text.getEndIndex();
        }

        @Override
        public int getIndex() {
            return text.getIndex();
        }

        @Override
        public Object clone() {
            return new CountedText((CharacterIterator) text.clone());
        }
    }
}
