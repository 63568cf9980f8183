package dev.shardlog.index.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.documents.mapping.Completion;
import dev.shardlog.documents.writes.CompletionInput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * How a {@code completion} lies in the postings. Its <b>key</b> is an input's words, joined. Each key is a term, and so are its
 * first few bytes, whose terms are therefore in the order of the suggestions: a short prefix need read only the first.
 *
 * <pre>
 * | bytes of the key that it has, or 0 for all: 1 | key | 0 | weight, falling: 4 | text | 0 | category | 0 | category ...
 * </pre>
 */
public final class CompletionTerms {
    /** The longest start of a key that has terms of its own. */
    public static final int HEAD_BYTES = 3;

    private static final String SEPARATOR = "\u001f";

    /** Synonyms give an input several keys. */
    private static final int MOST_KEYS = 16;

    private static final int MOST_WORDS = 256;
    private static final int MOST_KEY_CHARS = 4000;

    private CompletionTerms() {}

    /** Each way through the text's words. */
    public static List<BytesRef> keysOf(Analysis analysis, Completion options, String text) throws IOException {
        NavigableMap<Integer, List<Analyzers.Word>> byStart = Analyzers.words(analysis, text, MOST_WORDS).stream()
                .collect(Collectors.groupingBy(Analyzers.Word::position, TreeMap::new, Collectors.toList()));
        List<String> keys = new ArrayList<>();
        if (!byStart.isEmpty()) {
            extend("", 0, byStart, options, keys);
        }
        return keys.stream()
                .distinct()
                .map(key -> new BytesRef(
                        key.substring(0, Math.min(key.length(), MOST_KEY_CHARS)).replace('\0', ' ')))
                .toList();
    }

    private static void extend(
            String key,
            int position,
            NavigableMap<Integer, List<Analyzers.Word>> byStart,
            Completion options,
            List<String> into) {
        Map.Entry<Integer, List<Analyzers.Word>> next = byStart.ceilingEntry(position);
        if (next == null || key.length() >= MOST_KEY_CHARS) {
            into.add(key);
            return;
        }
        int gaps = (position > 0 ? 1 : 0) + (options.gaps() ? next.getKey() - position : 0);
        for (Analyzers.Word word : next.getValue()) {
            if (into.size() < MOST_KEYS) {
                extend(
                        key + SEPARATOR.repeat(options.separators() ? gaps : 0) + word.text(),
                        next.getKey() + word.length(),
                        byStart,
                        options,
                        into);
            }
        }
    }

    static List<BytesRef> termsOf(Analysis analysis, Completion options, CompletionInput input) throws IOException {
        byte[] text = Stream.concat(Stream.of(input.text()), input.categories().stream())
                .collect(Collectors.joining("\0"))
                .getBytes(UTF_8);
        List<BytesRef> terms = new ArrayList<>();
        for (BytesRef key : keysOf(analysis, options, input.text())) {
            for (int head = 0; head <= Math.min(HEAD_BYTES, key.length); head++) {
                int length = head == 0 ? key.length : head;
                terms.add(new BytesRef(ByteBuffer.allocate(2 + length + Integer.BYTES + text.length)
                        .put((byte) head)
                        .put(key.bytes, key.offset, length)
                        .put((byte) 0)
                        .putInt(Integer.MAX_VALUE - input.weight())
                        .put(text)
                        .array()));
            }
        }
        return terms;
    }

    /** What the terms of the keys with this start begin with. */
    public static BytesRef startOf(BytesRef prefix, boolean inHeads) {
        BytesRefBuilder start = new BytesRefBuilder();
        start.append((byte) (inHeads ? prefix.length : 0));
        start.append(prefix);
        return start.get();
    }

    /** The place of the zero that ends a term's key. */
    public static int endOfKey(BytesRef term) {
        int at = term.offset + 1;
        while (term.bytes[at] != 0) {
            at++;
        }
        return at;
    }

    public static int weightOf(BytesRef term) {
        return Integer.MAX_VALUE - ByteBuffer.wrap(term.bytes).getInt(endOfKey(term) + 1);
    }

    public static CompletionInput inputOf(BytesRef term) {
        int start = endOfKey(term) + 1 + Integer.BYTES;
        List<String> parts =
                List.of(new String(term.bytes, start, term.offset + term.length - start, UTF_8).split("\0", -1));
        return new CompletionInput(parts.getFirst(), weightOf(term), parts.subList(1, parts.size()));
    }
}
