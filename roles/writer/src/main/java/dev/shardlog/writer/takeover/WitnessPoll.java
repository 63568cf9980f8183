package dev.shardlog.writer.takeover;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.backends.DurableEnds;
import dev.shardlog.cluster.backends.DurableEnds.End;
import dev.shardlog.cluster.backends.Witness;
import dev.shardlog.cluster.backends.WitnessQuorums;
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
import java.util.function.Predicate;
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
     *     and fails if too few members answer, or those that are silent or emptied include one of the {@link WitnessQuorums}. An ordinary failover goes on after that moment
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
        private final Set<String> emptied = new HashSet<>();
        private final long beganNs = loop.awakeNs();
        private long askedNs = beganNs;
        private int awaited;

        Question(boolean isStrict) {
            this.isStrict = isStrict;
            loop.execute(this::send);
        }

        private void send() {
            gathering.remove(isStrict);
            Witness.allIn(metadata.state()).forEach(node -> {
                awaited++;
                loop.after(ask(node), () -> {
                    awaited--;
                    judge();
                });
            });
            judgeLater();
        }

        private CompletableFuture<?> ask(Member node) {
            return network.call(
                            node.address(),
                            new Witness.Ask(node.name(), shards),
                            loop.timings().metadataCall())
                    .thenAccept(noted -> take(node, noted));
        }

        /** After a power loss, nodes start in any order. */
        private void askAgain() {
            askedNs = loop.awakeNs();
            Witness.allIn(metadata.state()).stream()
                    .filter(node -> !answered.contains(node.name()))
                    .forEach(node -> loop.detach(ask(node)));
        }

        private void take(Member node, Witness.Noted noted) {
            String witness = node.name();
            DurableEnds ends = new DurableEnds().raise(noted.ends());
            if (noted.isEmptied()
                    && WitnessQuorums.countsIfEmptied(node)
                    && metadata.state().format() >= Witness.LEVEL_OF_EMPTIED) {
                emptied.add(witness);
            }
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
            if (heard.isDone()) {
                return;
            }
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
            if (isStrict && isEnough && hasWaited) {
                finishUnlessAQuorumIsUnheard();
            } else if (!isStrict && (isEnough || hasWaited)) {
                heard.complete(Done.DONE);
            } else if (awaited == 0 && !hasMembers) {
                heard.completeExceptionally(
                        Failure.retryable(owing.stream().map(Member::name).collect(Collectors.joining(", "))
                                + " to say how far its log was durable"));
            }
        }

        private void finishUnlessAQuorumIsUnheard() {
            WitnessQuorums quorums = new WitnessQuorums(metadata.state());
            Predicate<Member> isEmptied = node -> emptied.contains(node.name());
            Predicate<Member> isUnheard = isEmptied.or(node -> !answered.contains(node.name()));
            // A recovery goes on beside a quorum of empty disks only on an operator's word.
            boolean isExcused = quorums.isAmong(isEmptied)
                    && shards.stream()
                            .allMatch(shard ->
                                    metadata.state().shard(shard).chain().isRebuilding());
            if (isExcused || !quorums.isAmong(isUnheard)) {
                heard.complete(Done.DONE);
            } else if (awaited == 0) {
                List<String> names = quorums.namesAmong(isUnheard).stream()
                        .map(name -> emptied.contains(name) ? name + " (emptied)" : name)
                        .toList();
                heard.completeExceptionally(Failure.retryable(String.join(", ", names)
                        + " to say how far its log was durable, since only they may know of writes that have lost every copy."
                        + " Start them with their disks, or stop and 'declare-lost' them to take that risk"));
            } else if (loop.hasBeenAwake(askedNs, loop.timings().linkSilence())) {
                askAgain();
            }
        }
    }
}
