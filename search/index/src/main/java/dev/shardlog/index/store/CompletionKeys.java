package dev.shardlog.index.store;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.documents.mapping.Completion;
import dev.shardlog.index.analysis.WorkMeter;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** The distinct keys that the ways through a completion's words spell, in rising order. Ways that meet go on as one. */
public final class CompletionKeys {
    private static final String SEPARATOR = "\u001f";
    private static final int MOST_WORDS = 1 << 14;
    private static final int MOST_KEY_CHARS = 4000;

    /** Each character of a way is a step, so this bounds their heap too. */
    private static final int MOST_STEPS = 32_000_000;

    private static final int STEPS_PER_WAY = 64;

    /** The start of a key, and where its next word begins. */
    private record Way(String key, int position) {}

    private final Completion options;
    private final NavigableMap<Integer, List<Analyzers.Word>> byStart;
    private final NavigableSet<Way> open =
            new TreeSet<>(Comparator.comparing(Way::key).thenComparingInt(Way::position));
    private final WorkMeter meter = WorkMeter.ofThread();
    private final int words;
    private @Nullable String last;
    private long steps;

    CompletionKeys(Analysis analysis, Completion options, String text) throws IOException {
        List<Analyzers.Word> all = Analyzers.words(analysis, text, MOST_WORDS + 1);
        this.options = options;
        this.words = all.size();
        this.byStart = all.stream()
                .distinct()
                .collect(Collectors.groupingBy(Analyzers.Word::position, TreeMap::new, Collectors.toList()));
        if (words > 0) {
            open.add(new Way("", 0));
        }
    }

    /** Those of a text that has been typed. */
    public static CompletionKeys ofPrefix(Analysis analysis, Completion options, String text) throws IOException {
        CompletionKeys keys = new CompletionKeys(analysis, options, text);
        keys.requireAllWords();
        return keys;
    }

    void requireAllWords() {
        if (words > MOST_WORDS) {
            throw Failure.invalid("the text of a completion may be analysed into " + MOST_WORDS + " words");
        }
    }

    /** Null after the last. */
    public @Nullable BytesRef next() {
        for (Way way = open.pollFirst(); way != null; way = open.pollFirst()) {
            Map.Entry<Integer, List<Analyzers.Word>> next = byStart.ceilingEntry(way.position());
            if (next != null && way.key().length() < MOST_KEY_CHARS) {
                extend(way, next.getKey(), next.getValue());
            } else if (!way.key().equals(last)) {
                last = way.key();
                return new BytesRef(last.replace('\0', ' '));
            }
        }
        return null;
    }

    private void extend(Way way, int start, List<Analyzers.Word> choices) {
        int gaps = (way.position() > 0 ? 1 : 0) + (options.gaps() ? start - way.position() : 0);
        String before = way.key() + SEPARATOR.repeat(options.separators() ? gaps : 0);
        for (Analyzers.Word word : choices) {
            String key = before + word.text();
            spend(STEPS_PER_WAY + key.length());
            open.add(new Way(key.substring(0, Math.min(key.length(), MOST_KEY_CHARS)), start + word.length()));
        }
    }

    private void spend(int more) {
        meter.spendAfterText(more);
        steps += more;
        if (steps > MOST_STEPS) {
            throw Failure.invalid(
                    "the words of a completion may take " + MOST_STEPS + " steps for the ways through them");
        }
    }
}
