package dev.shardlog.documents.writes;

import dev.shardlog.documents.mapping.Completion;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * One text that a {@code completion} field may suggest.
 *
 * @param categories each is the place of its context, as one character, and then its value
 */
public record CompletionInput(String text, int weight, List<String> categories) {
    private static final int MOST_CATEGORY_CHARS = 4000;

    /** Reads the object that the parser is at. */
    static List<CompletionInput> read(String path, Completion options, JsonParser parser) {
        List<String> texts = new ArrayList<>();
        List<String> categories = new ArrayList<>();
        int weight = 1;
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            parser.nextToken();
            switch (name) {
                case "input" -> scalars(path, parser, texts::add);
                case "weight" -> weight = weightOf(path, parser);
                case "contexts" -> readContexts(path, options, parser, categories);
                default -> throw Failure.invalid("[" + path + "] takes only [input], [weight] and [contexts]");
            }
        }
        int finalWeight = weight;
        return texts.stream()
                .map(text -> new CompletionInput(text, finalWeight, categories))
                .toList();
    }

    private static int weightOf(String path, JsonParser parser) {
        String text = parser.getString();
        if (!parser.currentToken().isScalarValue()
                || !text.matches("[0-9]{1,10}")
                || Long.parseLong(text) > Integer.MAX_VALUE) {
            throw Failure.invalid(
                    "the [weight] of [" + path + "] must be a whole number from 0 to " + Integer.MAX_VALUE);
        }
        return Integer.parseInt(text);
    }

    private static void readContexts(String path, Completion options, JsonParser parser, List<String> into) {
        if (!parser.hasToken(JsonToken.START_OBJECT)) {
            throw Failure.invalid("the [contexts] of [" + path + "] must be an object");
        }
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            int place = options.placeOf(name);
            parser.nextToken();
            scalars(path, parser, value -> into.add(category(place, value)));
        }
        if (into.stream().mapToInt(String::length).sum() > MOST_CATEGORY_CHARS
                || into.stream().anyMatch(each -> each.indexOf(0) >= 0)) {
            throw Failure.invalid("the [contexts] of an input of [" + path + "] may have " + MOST_CATEGORY_CHARS
                    + " characters, and no U+0000");
        }
    }

    public static String category(int place, String value) {
        return Character.toString('a' + place) + value;
    }

    public static int contextOf(String category) {
        return category.charAt(0) - 'a';
    }

    /** A value, or an array of them. */
    private static void scalars(String path, JsonParser parser, Consumer<String> each) {
        boolean several = parser.hasToken(JsonToken.START_ARRAY);
        for (JsonToken token = several ? parser.nextToken() : parser.currentToken();
                token != JsonToken.END_ARRAY;
                token = several ? parser.nextToken() : JsonToken.END_ARRAY) {
            if (!token.isScalarValue() || token == JsonToken.VALUE_NULL) {
                throw Failure.invalid("the [input] and [contexts] of [" + path + "] need strings");
            }
            each.accept(parser.getString());
        }
    }

    /** As it is indexed and shown. Null if it is blank. */
    @Nullable
    CompletionInput fitted(String path, Completion options) {
        int end = Math.min(text.length(), options.inputChars());
        end += end < text.length() && Character.isHighSurrogate(text.charAt(end - 1)) ? 1 : 0;
        String kept = text.substring(0, end);
        if (kept.chars().anyMatch(each -> each == 0 || each == 0x1e || each == 0x1f)) {
            throw Failure.invalid(
                    "an input of [" + path + "] has one of the reserved characters U+0000, U+001E and U+001F");
        }
        return text.trim().isEmpty() ? null : new CompletionInput(kept, weight, categories);
    }
}
