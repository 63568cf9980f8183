package dev.shardlog.index.matching;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.writes.Document;
import dev.shardlog.documents.writes.NestedObjects;
import dev.shardlog.index.columns.ChildSpace;
import dev.shardlog.index.columns.SegmentDocuments;
import dev.shardlog.index.store.Schema;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.util.RawValue;

/** Reads each nested object at one path as its document, with a source that has that object alone, under the path as one name. */
final class ChildDocuments implements SegmentDocuments {
    private record Read(int root, Document document) {}

    private final SegmentDocuments roots;
    private final ChildSpace space;
    private final String index;
    private final String path;
    /** Siblings are mostly read together. */
    private volatile @Nullable Read last;

    ChildDocuments(SegmentDocuments roots, ChildSpace space, String index, String path) {
        this.roots = roots;
        this.space = space;
        this.index = index;
        this.path = path;
    }

    @Override
    public Document read(int child) throws IOException {
        int root = space.rootOf(child);
        Read read = last;
        if (read == null || read.root() != root) {
            read = new Read(root, roots.read(root));
            last = read;
        }
        Document whole = read.document();
        byte[] own =
                NestedObjects.child(whole.source(), path, child - space.childOf(root, Schema.scoped(index, path), 0));
        byte[] source = Json.write(Json.object().putRawValue(path, new RawValue(new String(own, UTF_8))));
        return new Document(whole.id(), whole.version(), whole.seqNo(), source);
    }

    @Override
    public Document withoutSource(int child) throws IOException {
        return roots.withoutSource(space.rootOf(child));
    }
}
