package dev.shardlog.query.hits;

import dev.shardlog.documents.writes.Document;
import dev.shardlog.query.model.Key;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * @param sort a key for each level of the search's sort, and then its group if hits are collapsed
 * @param details the members that {@link HitDetails} add to it, as a JSON object
 */
public record SearchHit(
        float score,
        List<Key> sort,
        Document document,
        @Nullable String details) {
    public SearchHit(float score, List<Key> sort, Document document) {
        this(score, sort, document, null);
    }

    public SearchHit withDocument(Document other) {
        return new SearchHit(score, sort, other, details);
    }
}
