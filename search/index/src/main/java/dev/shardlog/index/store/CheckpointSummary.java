package dev.shardlog.index.store;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.lucene.store.Directory;

/** What a folder's newest checkpoint says of itself, which is known long before its files are open. */
public record CheckpointSummary(String lineage, Map<Integer, Long> positions) {
    /** Empty if it has none. */
    public static Optional<CheckpointSummary> of(Directory folder) throws IOException {
        List<String> names = Checkpoint.namesIn(folder);
        if (names.isEmpty()) {
            return Optional.empty();
        }
        Checkpoint newest = Checkpoint.read(folder, names.getLast());
        Map<Integer, Long> positions = new TreeMap<>();
        newest.shards().forEach((shard, saved) -> positions.put(shard, saved.position()));
        return Optional.of(new CheckpointSummary(newest.lineage(), positions));
    }
}
