package dev.shardlog.index.store;

import dev.shardlog.index.files.CheckedFolder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;

/** The checkpoint of another partition, and the shards that a new one takes from it in a split or a join. */
record Parent(String name, Checkpoint checkpoint, List<Integer> shards) {
    /** Each shard comes from the first checkpoint that is furthest with it. */
    static List<Parent> allIn(CheckedFolder folder, StoreOptions options) throws IOException {
        Map<String, Checkpoint> found = new TreeMap<>();
        for (String name : Checkpoint.namesIn(folder)) {
            Checkpoint checkpoint = Checkpoint.read(folder, name);
            if (!checkpoint.clusterId().equals(options.clusterId())) {
                throw new IOException("the files are of cluster " + checkpoint.clusterId());
            }
            found.put(name, checkpoint);
        }
        Set<Integer> taken = new HashSet<>();
        List<Parent> parents = new ArrayList<>();
        found.forEach((name, checkpoint) -> {
            List<Integer> shards = options.shards().stream()
                    .filter(shard -> checkpoint.isFurthestWith(shard, found.values()))
                    .filter(taken::add)
                    .toList();
            parents.add(new Parent(name, checkpoint, shards));
        });
        return parents;
    }

    /** A parent's lineage may change while copies are built, and those from before and after must not pass for equal. */
    static String lineageOf(List<Parent> parents) {
        String inherited = parents.stream()
                .map(parent -> parent.checkpoint().lineage())
                .filter(each -> !each.equals(IndexStore.FROM_LOG))
                .sorted()
                .collect(Collectors.joining(","));
        return inherited.isEmpty()
                ? IndexStore.FROM_LOG
                : UUID.nameUUIDFromBytes(inherited.getBytes(StandardCharsets.UTF_8))
                        .toString();
    }
}
