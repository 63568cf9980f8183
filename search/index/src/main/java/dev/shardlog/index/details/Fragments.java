package dev.shardlog.index.details;

import dev.shardlog.index.matching.Budget;
import dev.shardlog.query.hits.Highlight;
import java.text.BreakIterator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.apache.lucene.search.uhighlight.Passage;
import org.apache.lucene.search.uhighlight.PassageScorer;

/** Cuts a text into the fragments around its matches: whole sentences where those fit, and otherwise runs of words. */
final class Fragments {
    private static final PassageScorer SCORER = new PassageScorer();

    private final Highlight.Cutting cutting;
    private final boolean whole;
    private final Boundaries sentences;
    private final Boundaries words;

    /** Where the sentences end that the last fragment was cut from. */
    private int sentencesEnd;

    private int lastEnd;

    /** @param whole whether each value is one fragment */
    Fragments(Highlight.Cutting cutting, boolean whole, Budget budget) {
        this.cutting = cutting;
        this.whole = whole;
        this.sentences = new Boundaries(BreakIterator.getSentenceInstance(Locale.of(cutting.locale())), budget);
        this.words = new Boundaries(BreakIterator.getWordInstance(Locale.of(cutting.locale())), budget);
    }

    /** The best fragments, in the order asked for. */
    List<Passage> around(String text, List<WordFinder.Found> matches) {
        List<Passage> all = new ArrayList<>();
        int valueStart = 0;
        int valueEnd = -1;
        for (WordFinder.Found match : matches) {
            if (match.start() > valueEnd) {
                valueStart = text.lastIndexOf(WordFinder.SEPARATOR, match.start() - 1) + 1;
                valueEnd = endOfValue(text, match.start());
                enter(text.substring(valueStart, valueEnd));
            }
            if (match.start() == valueEnd) {
                continue;
            }
            if (all.isEmpty() || match.start() >= all.getLast().getEndOffset()) {
                all.add(whole ? passage(valueStart, valueEnd) : cut(valueStart, match.start() - valueStart));
            }
            all.getLast().addMatch(match.start(), match.end(), match.term(), match.frequency());
        }
        all.forEach(passage -> passage.setScore(SCORER.score(passage, text.length())));
        Comparator<Passage> byPlace = Comparator.comparingInt(Passage::getStartOffset);
        Comparator<Passage> bestFirst =
                Comparator.comparingDouble(Passage::getScore).reversed();
        return all.stream()
                .sorted(bestFirst.thenComparing(byPlace.reversed()))
                .limit(cutting.fragments() == 0 ? Integer.MAX_VALUE : cutting.fragments())
                .sorted(cutting.bestFirst() ? bestFirst.thenComparing(byPlace) : byPlace)
                .toList();
    }

    /** The start of the first value that has one, for a field with no match. */
    List<Passage> opening(String text) {
        int start = 0;
        while (start < text.length() && text.charAt(start) == WordFinder.SEPARATOR) {
            start++;
        }
        int end = endOfValue(text, start);
        if (cutting.charsWithoutMatch() < end - start) {
            words.enter(text.substring(start, end));
            end = start + words.after(cutting.charsWithoutMatch());
        }
        return start == end ? List.of() : List.of(passage(start, end));
    }

    private static int endOfValue(String text, int from) {
        int end = text.indexOf(WordFinder.SEPARATOR, from);
        return end < 0 ? text.length() : end;
    }

    private void enter(String value) {
        sentences.enter(value);
        words.enter(value);
        sentencesEnd = 0;
    }

    /** The next fragment of the value that starts at {@code base}, which must have the match at this place of the value. */
    private Passage cut(int base, int match) {
        int most = cutting.chars();
        int start = lastEnd;
        if (match >= sentencesEnd) {
            start = sentences.before(match + 1);
            sentencesEnd = sentences.after(match);
            while (sentences.after(sentencesEnd) > sentencesEnd && sentences.after(sentencesEnd) - start <= most) {
                sentencesEnd = sentences.after(sentencesEnd);
            }
        }
        lastEnd = sentencesEnd;
        if (most > 0 && sentencesEnd - start > most) {
            int within = match + 1;
            if (within - most > start) {
                start = Math.max(start, words.before(within - most));
            }
            int reach = Math.max(within, start + most);
            if (reach < sentencesEnd) {
                lastEnd = Math.min(sentencesEnd, words.after(reach));
            }
        }
        return passage(base + start, base + lastEnd);
    }

    private static Passage passage(int start, int end) {
        Passage passage = new Passage();
        passage.setStartOffset(start);
        passage.setEndOffset(end);
        return passage;
    }
}
