package dev.shardlog.index.analysis;

import dev.shardlog.documents.mapping.Analyses;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Unsupported;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.analysis.CharArraySet;
import tools.jackson.databind.JsonNode;

/** An analyser, a tokenizer or a filter in a recipe. As in OpenSearch, an option that its type does not have is ignored. */
record Part(String type, JsonNode options) {
    private static final int LONGEST_GRAM = 256;

    static Part of(JsonNode json) {
        for (String option : json.propertyNames()) {
            if (option.endsWith("_path")) {
                throw Failure.invalid("[" + option + "] is not supported; put the list itself in the settings");
            }
        }
        return new Part(Analyses.typeOf(json), json);
    }

    List<Part> parts(String name) {
        return Json.elements(options.path(name)).stream().map(Part::of).toList();
    }

    /** The same options, for another type. */
    Part as(String other) {
        return new Part(other, options);
    }

    String text(String name, String otherwise) {
        return options.has(name) ? Json.scalar(name, options.get(name)) : otherwise;
    }

    List<String> texts(String name) {
        return Json.scalars(name, options.path(name));
    }

    List<String> requiredTexts(String name) {
        if (!options.has(name)) {
            throw Failure.invalid("[" + type + "] needs [" + name + "]");
        }
        return texts(name);
    }

    boolean flag(String name, boolean otherwise) {
        return Json.flag(options, name, otherwise);
    }

    int count(String name, int otherwise) {
        return Json.count(options, name, otherwise);
    }

    int count(String name, int otherwise, int most) {
        if (count(name, otherwise) > most) {
            throw Failure.invalid("[" + name + "] of [" + type + "] may be at most " + most);
        }
        return count(name, otherwise);
    }

    int longestGram(int otherwise) {
        return count("max_gram", otherwise, LONGEST_GRAM);
    }

    /** Refuses an option unless it has this value. */
    void only(String name, String usual) {
        Unsupported.unlessDefault(options, name, usual);
    }

    /** A list of words, in which a name such as {@code _french_} stands for a language's stop words. */
    CharArraySet words(String name, CharArraySet otherwise, boolean ignoreCase) {
        CharArraySet words = new CharArraySet(options.has(name) ? Set.of() : otherwise, ignoreCase);
        for (String word :
                options.path(name).isString() ? List.of(text(name, "").split(",", -1)) : texts(name)) {
            if (!word.matches("_[a-z]+_")) {
                words.add(word.strip());
            } else if (!word.equals("_none_")) {
                words.addAll(Language.named(word.replace("_", "")).stopWords());
            }
        }
        return words;
    }

    /** Rules of the form {@code a => b}. */
    List<Map.Entry<String, String>> rules(String name) {
        return requiredTexts(name).stream()
                .map(rule -> {
                    int arrow = rule.lastIndexOf("=>");
                    if (arrow < 0) {
                        throw Failure.invalid("each of the [" + name + "] of [" + type + "] needs a [=>]");
                    }
                    return Map.entry(
                            rule.substring(0, arrow).trim(),
                            rule.substring(arrow + 2).trim());
                })
                .toList();
    }
}
