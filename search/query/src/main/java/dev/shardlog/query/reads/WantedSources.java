package dev.shardlog.query.reads;

import dev.shardlog.query.model.SourceFilter;
import java.util.List;

/**
 * What to bring of the sources that some writes have made.
 *
 * @param share of an indexer's workers, in which the filters run
 * @param filters one for each write; empty to bring no source
 */
public record WantedSources(String share, List<SourceFilter> filters) {
    static final WantedSources NONE = new WantedSources("", List.of());
}
