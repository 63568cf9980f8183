package dev.shardlog.index.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.mapping.Declaration;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.Json;
import dev.shardlog.index.columns.View;
import dev.shardlog.protocol.Write;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** One index in real stores, with a partition for each shard. Any thread may call. */
public final class StoredIndex {
    private final History history = new History();
    private final List<Copy> partitions = new ArrayList<>();
    private final String name;

    public StoredIndex(String name, String properties) throws Exception {
        this.name = name;
        String body = "{\"mappings\": {\"properties\": " + properties + "}}";
        history.state = history.state.apply(
                history.mappings.extend(history.state, name, Declaration.ofNewIndex(Json.read(body.getBytes(UTF_8)))));
        for (int shard : History.SHARDS) {
            partitions.add(new Copy(history, List.of(shard), new Random(shard), 1 << 28, List.of()));
        }
    }

    public synchronized Mapping mapping() {
        return requireNonNull(history.mappingOf(name));
    }

    /** Changes of live values show at once. */
    public synchronized void write(List<Write> writes) throws IOException {
        for (Write write : writes) {
            history.append(write);
        }
        for (Copy partition : partitions) {
            partition.apply(Integer.MAX_VALUE);
        }
    }

    /** Indexes new text, and merges what is due. */
    public synchronized void settle() throws IOException {
        for (Copy partition : partitions) {
            partition.take(partition.store.jobs().freeze(Long.MAX_VALUE));
            partition.settle();
        }
    }

    public synchronized List<View> acquire() {
        return partitions.stream().map(partition -> partition.store.acquire()).toList();
    }
}
