package dev.shardlog.documents.mapping;

import dev.shardlog.documents.values.Json;
import tools.jackson.databind.JsonNode;

/** The ways to cut text into words. Their names are stored. */
public enum Analysis {
    /** Unicode's word boundaries, in lower case. */
    STANDARD,
    /** The same without possessives and stop words, and stemmed. */
    ENGLISH;

    /** Reads the {@code analyzer} of a mapping or a query. */
    public static Analysis parse(JsonNode options, Analysis otherwise) {
        return Json.choice(options, "analyzer", otherwise);
    }
}
