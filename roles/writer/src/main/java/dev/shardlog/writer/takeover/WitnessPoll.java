package dev.shardlog.writer.takeover;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.backends.DurableEnds;
import dev.shardlog.cluster.backends.DurableEnds.End;
import dev.shardlog.cluster.backends.Witness;
import dev.shardlog.log.EpochStart;
import dev.shardlog.log.Segment;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/** Asks the {@link Witness}es how far a shard's log was durable, once a takeover has found its end. */
public final class WitnessPoll {
    private record Word(End end, String witness) {}

    private static final BinaryOperator<Word> FURTHER =
            BinaryOperator.maxBy(Comparator.comparing(Word::end, End.ORDER));

    private final Loop loop;
    private final Network network;
    private final Metadata metadata;

    /** By shard. A witness that has been heard need not answer in time again. */
    private final Map<Integer, Word> furthest = new HashMap<>();

    /** Those that are not sent yet, by whether they are strict. Shards that are taken over together share one. */
    private final Map<Boolean, Question> gathering = new HashMap<>();

    public WitnessPoll(Loop loop, Network network, Metadata metadata) {
        this.loop = loop;
        this.network = network;
        this.metadata = metadata;
    }

    /**
     * Completes once most voting members have answered, and all but one of the nodes that are up, unless their links
     * seem to be cut.
     *
     * @param isStrict whether the servers that confirmed the last writes are known to have stopped. It then gives the rest a moment too,
     *     and fails if too few members answer. An ordinary failover goes on after that moment
     */
    CompletableFuture<Done> hear(int shard, boolean isStrict) {
        Question question = gathering.computeIfAbsent(isStrict, Question::new);
        question.shards.add(shard);
        return question.heard;
    }

    /** Asks as a takeover begins, so that a slow witness has the time of the seal too. */
    void askAhead(int shard) {
        loop.detach(hear(shard, false));
    }

    /** Where the latest epoch began that a witness knows to have written. A rebuild goes on without those that are silent. */
    CompletableFuture<EpochStart> lastStart(int shard) {
        return hear(shard, true).handle((done, tooFew) -> {
            Word word = furthest.get(shard);
            return word == null ? EpochStart.UNKNOWN : word.end().certainStart();
        });
    }

    /** Throws what the shard waits for, if a witness that was heard knows of position {@code end}. */
    void requireNoneFrom(long end, int shard, ClusterState state, String missing) {
        Word word = furthest.get(shard);
        Segment open = state.shard(shard).chain().open();
        // Where an earlier epoch ended is settled.
        if (word != null
                && word.end().position() > end
                && (open == null || word.end().epoch() >= open.id().epoch())) {
            throw TailProbe.goneWithout(
                    missing,
                    end,
                    new TailProbe.Sighting(word.end().position(), word.witness() + " notes that they were durable"));
        }
    }

    private final class Question {
        final List<Integer> shards = new ArrayList<>();
        final CompletableFuture<Done> heard = new CompletableFuture<>();
        private final boolean isStrict;
        private final Set<String> answered = new HashSet<>();
        private final long beganNs = loop.awakeNs();
        private int awaited;

        Question(boolean isStrict) {
            this.isStrict = isStrict;
            loop.execute(this::send);
        }

        private void send() {
            gathering.remove(isStrict);
            for (Member node : Witness.allIn(metadata.state())) {
                awaited++;
                loop.after(
                        network.call(
                                        node.address(),
                                        new Witness.Ask(node.name(), shards),
                                        loop.timings().metadataCall())
                                .thenAccept(noted -> take(node.name(), new DurableEnds().raise(noted.ends()))),
                        () -> {
                            awaited--;
                            judge();
                        });
            }
            judgeLater();
        }

        private void take(String witness, DurableEnds ends) {
            answered.add(witness);
            shards.forEach(shard -> furthest.merge(shard, new Word(ends.of(shard), witness), FURTHER));
        }

        /** Again and again, since a silent node may have been judged down meanwhile. */
        private void judgeLater() {
            loop.schedule(loop.timings().witnessHedge(), () -> {
                judge();
                if (!heard.isDone()) {
                    judgeLater();
                }
            });
        }

        private void judge() {
            List<Member> owing = Witness.allIn(metadata.state()).stream()
                    .filter(node -> node.up() && !answered.contains(node.name()))
                    .toList();
            boolean hasMembers = Witness.hasHeardEnough(Witness.votersIn(metadata.state()), answered);
            boolean isEnough = hasMembers
                    && (owing.size() <= 1
                            || loop.hasBeenAwake(beganNs, loop.timings().linkSilence()));
            Duration moment = owing.isEmpty()
                    ? loop.timings().witnessHedge()
                    : loop.timings().metadataHedge();
            boolean hasWaited = awaited == 0 || loop.hasBeenAwake(beganNs, moment);
            if (isStrict ? isEnough && hasWaited : isEnough || hasWaited) {
                heard.complete(Done.DONE);
            } else if (awaited == 0 && !hasMembers) {
                heard.completeExceptionally(
                        Failure.retryable(owing.stream().map(Member::name).collect(Collectors.joining(", "))
                                + " to say how far its log was durable"));
            }
        }
    }
}
