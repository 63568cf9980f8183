package dev.shardlog.cluster;

import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.WireName;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A change to the consumers that hold back cleanup. */
public sealed interface ConsumerCommand extends Command {
    /** The consumer's. */
    String name();

    /** Registers a consumer at the head of every shard, unless it is registered. */
    @WireName("Subscribe")
    record Subscribe(String name, @Nullable String token) implements ConsumerCommand {
        public Subscribe(String name) {
            this(name, null);
        }

        @Override
        public void applyTo(Draft draft) {
            NavigableMap<Integer, Long> heads = new TreeMap<>();
            draft.before
                    .shards()
                    .forEach(shard -> heads.put(shard.number(), shard.chain().head()));
            draft.consumers().putIfAbsent(name, new Subscription(draft.version(), false, heads, token));
        }
    }

    /** A consumer no longer needs anything below these positions. This never moves one back. */
    @WireName("Pass")
    record Pass(
            String name,
            long generation,
            Map<Integer, Long> positions,
            @Nullable String token) implements ConsumerCommand {
        public Pass(String name, long generation, Map<Integer, Long> positions) {
            this(name, generation, positions, null);
        }

        @Override
        public void applyTo(Draft draft) {
            Subscription consumer = registered(draft, name, generation);
            consumer.checkOwner(name, token);
            NavigableMap<Integer, Long> passed = new TreeMap<>(consumer.positions());
            passed.replaceAll((shard, position) -> Math.max(position, positions.getOrDefault(shard, 0L)));
            draft.consumers().put(name, new Subscription(generation, consumer.indexer(), passed, token));
        }
    }

    /** An indexer needs again all that the log still has of these shards. */
    @WireName("Rewind")
    record Rewind(String name, List<Integer> shards) implements ConsumerCommand {
        @Override
        public void applyTo(Draft draft) {
            Subscription known = draft.before.consumers().get(name);
            Subscription indexer = registered(draft, name, known != null && known.indexer() ? known.generation() : 0);
            CleanupHolds.rewind(draft, name, indexer, shards);
        }
    }

    /** Removes one registration of a consumer. */
    @WireName("Unsubscribe")
    record Unsubscribe(String name, long generation) implements ConsumerCommand {
        @Override
        public void applyTo(Draft draft) {
            Subscription consumer = draft.before.consumers().get(name);
            if (consumer != null && consumer.generation() == generation) {
                draft.consumers().remove(name);
                draft.note(0, "dropped the consumer " + name);
            }
        }
    }

    /** An operator gives a consumer to another token. */
    @WireName("Reassign")
    record Reassign(String name, long generation, String token) implements ConsumerCommand {
        @Override
        public void applyTo(Draft draft) {
            Subscription consumer = registered(draft, name, generation);
            draft.consumers().put(name, new Subscription(generation, consumer.indexer(), consumer.positions(), token));
            draft.note(0, "assigned the consumer " + name + " to the token " + token);
        }
    }

    private static Subscription registered(Draft draft, String name, long generation) {
        Subscription consumer = draft.before.consumers().get(name);
        if (consumer == null || consumer.generation() != generation) {
            throw new Failure(Failure.Kind.NOT_FOUND, "no consumer '" + name + "'");
        }
        return consumer;
    }
}
