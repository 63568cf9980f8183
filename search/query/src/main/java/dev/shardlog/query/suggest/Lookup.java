package dev.shardlog.query.suggest;

import dev.shardlog.documents.mapping.Analysis;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a suggester asks indexers about one index.
 *
 * @param analysis null if the text is one term
 * @param terms more terms of the field to count
 */
public record Lookup(
        String index,
        String path,
        @Nullable Analysis analysis,
        String text,
        List<Speller> spellers,
        List<String> terms,
        @Nullable Completing completing) {
    Lookup(
            String index,
            String path,
            @Nullable Analysis analysis,
            String text,
            List<Speller> spellers,
            List<String> terms) {
        this(index, path, analysis, text, spellers, terms, null);
    }
}
