package dev.shardlog.query.hits;

import dev.shardlog.documents.writes.Document;
import dev.shardlog.query.model.Key;
import java.util.List;

/** @param sort a key for each level of the search's sort */
public record SearchHit(float score, List<Key> sort, Document document) {
    public SearchHit withDocument(Document other) {
        return new SearchHit(score, sort, other);
    }
}
