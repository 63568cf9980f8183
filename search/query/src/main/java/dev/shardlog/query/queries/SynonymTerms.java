package dev.shardlog.query.queries;

import dev.shardlog.runtime.WireName;
import java.util.List;

/** Any of some terms of a text field. They score as one word. */
@WireName("SynonymTerms")
public record SynonymTerms(String path, List<String> terms) implements Query {
    @Override
    public boolean needsStatistics(boolean scored) {
        return scored;
    }
}
