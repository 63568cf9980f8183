package dev.shardlog.index.store;

import dev.shardlog.index.sources.DocumentKey;
import java.util.ArrayList;
import java.util.List;

/** The keys of the writes that come next, in their likely order, so that each is made and hashed only once. */
public final class UpcomingKeys {
    private final List<String> scopes;
    private final List<String> ids;
    private final List<DocumentKey> keys;
    private int next;

    public UpcomingKeys(int expected) {
        this.scopes = new ArrayList<>(expected);
        this.ids = new ArrayList<>(expected);
        this.keys = new ArrayList<>(expected);
    }

    public void add(String scope, String id) {
        scopes.add(scope);
        ids.add(id);
        keys.add(DocumentKey.of(scope, id));
    }

    public List<DocumentKey> all() {
        return keys;
    }

    /** The same as {@link DocumentKey#of}. It passes over one write that has not looked for its document. */
    @SuppressWarnings("ReferenceEquality") // Equal strings only cost a new key.
    DocumentKey keyOf(String scope, String id) {
        for (int at = next; at < Math.min(next + 2, keys.size()); at++) {
            if (ids.get(at) == id && scopes.get(at).equals(scope)) {
                next = at + 1;
                return keys.get(at);
            }
        }
        return DocumentKey.of(scope, id);
    }
}
