package dev.shardlog.query.hits;

import dev.shardlog.documents.writes.Document;
import dev.shardlog.query.model.Key;
import dev.shardlog.runtime.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * @param sort a key for each level of the search's sort, and then its group if hits are collapsed
 * @param details the members that {@link HitDetails} add to it, as a JSON object
 * @param packed its source, if the gateway has asked for that form. The document's is then empty
 */
public record SearchHit(
        float score,
        List<Key> sort,
        Document document,
        @Nullable String details,
        @Since(PackedSource.LEVEL) @Nullable PackedSource packed) {
    public SearchHit(float score, List<Key> sort, Document document, @Nullable String details) {
        this(score, sort, document, details, null);
    }

    public SearchHit withScore(float other) {
        return new SearchHit(other, sort, document, details, packed);
    }

    public SearchHit(float score, List<Key> sort, Document document) {
        this(score, sort, document, null);
    }

    public SearchHit withSource(byte[] source) {
        return withDocument(new Document(document.id(), document.version(), document.seqNo(), source));
    }

    public SearchHit withDocument(Document other) {
        return new SearchHit(score, sort, other, details);
    }
}
