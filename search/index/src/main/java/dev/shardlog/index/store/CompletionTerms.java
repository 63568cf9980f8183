package dev.shardlog.index.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.documents.mapping.Completion;
import dev.shardlog.documents.writes.CompletionInput;
import dev.shardlog.index.text.Words;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.StringHelper;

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

    /** Synonyms and grams give an input several keys. As in OpenSearch, it is found by so many, the first in their order. */
    private static final int MOST_KEYS = 10_000;

    private CompletionTerms() {}

    /** If the input passes a limit, it fails after the keys that it has made. */
    static void addTerms(Analysis analysis, Completion options, CompletionInput input, Words into) throws IOException {
        byte[] text = Stream.concat(Stream.of(input.text()), input.categories().stream())
                .collect(Collectors.joining("\0"))
                .getBytes(UTF_8);
        CompletionKeys keys = new CompletionKeys(analysis, options, input.text());
        Set<BytesRef> heads = new HashSet<>();
        BytesRef last = new BytesRef();
        for (int made = 0; ; made++) {
            BytesRef key = keys.next();
            // OpenSearch takes a key before those that are its starts.
            if (key == null || (made >= MOST_KEYS && !StringHelper.startsWith(key, last))) {
                break;
            }
            last = key;
            for (int head = 0; head <= Math.min(HEAD_BYTES, key.length); head++) {
                if (head > 0 && !heads.add(new BytesRef(key.bytes, key.offset, head))) {
                    continue;
                }
                int length = head == 0 ? key.length : head;
                byte[] term = ByteBuffer.allocate(2 + length + Integer.BYTES + text.length)
                        .put((byte) head)
                        .put(key.bytes, key.offset, length)
                        .put((byte) 0)
                        .putInt(Integer.MAX_VALUE - input.weight())
                        .put(text)
                        .array();
                into.word(new BytesRef(term), 1);
            }
        }
        keys.requireAllWords();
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
