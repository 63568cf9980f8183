package dev.shardlog.metadata;

import static java.util.Objects.requireNonNull;

import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.MemberCommand.Assign.Move;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Shard;
import dev.shardlog.cluster.status.TakeoverOutlook;
import dev.shardlog.log.Segment;
import dev.shardlog.metadata.AppendTries.Outcome;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Reach.Contact;
import dev.shardlog.runtime.Timings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides which shards leave a writer that runs and cannot write. A shard moves only to a writer that has just shown that it
 * can do what the owner cannot. So nothing moves when a backend fails for everyone, or when the fault is the leader's own.
 *
 * <table>
 * <caption>When a shard moves</caption>
 * <tr><th>Its owner</th><th>After</th></tr>
 * <tr><td>cannot be called</td><td>{@link Timings#linkSilence}</td></tr>
 * <tr><td>reaches no backend to write to, or not one that its takeover needs</td><td>the same</td></tr>
 * <tr><td>has fallen back, because it alone does not reach the shard's target</td><td>{@link Timings#patientSilence}</td></tr>
 * <tr><td>reaches a backend that confirms only the others' writes</td><td>it reports the shard as unwritable</td></tr>
 * <tr><td>is in its takeover, and misses the object-log service that holds it, while the heir misses nobody</td><td>{@link Timings#linkSilence}</td></tr>
 * <tr><td>is stuck in its takeover, and cannot append where the heir can</td><td>{@link Timings#patientSilence}</td></tr>
 * <tr><td>is stuck in its takeover, and misses more of its holders than the heir</td><td>{@link Timings#patientSilence}</td></tr>
 * <tr><td>is stuck in its takeover, and has no memory left while the heir has</td><td>the same</td></tr>
 * <tr><td>is leaving or stopping, or only the leader can call it</td><td>an heir has a good {@link TakeoverOutlook}</td></tr>
 * </table>
 */
final class Handover {
    /**
     * A writer that is up, as the leader sees it.
     *
     * @param undialable whether it is known that it cannot be called
     * @param secluded whether other writers cannot call it. Their own links may be at fault
     * @param alert whether it answers calls, and its condition is fresh
     * @param trusted whether it has had no fault lately
     * @param cold whether it has just restarted
     * @param mostShards what its {@link SlowStart} allows it. It gets more only if no other writer can take them
     */
    record Writer(
            String name,
            Condition condition,
            boolean undialable,
            boolean secluded,
            boolean alert,
            boolean trusted,
            boolean cold,
            int mostShards) {
        boolean isLimited() {
            return mostShards < Integer.MAX_VALUE;
        }

        Contact contact(String backend) {
            return condition.reach().contactWith(backend);
        }
    }

    private final ClusterState state;
    private final Timings timings;
    private final List<Writer> writers;
    private final TakeoverOutlook outlook;
    private final AppendTries tries;
    private final Set<String> owners;

    Handover(TakeoverOutlook outlook, Timings timings, List<Writer> writers, AppendTries tries) {
        this.tries = tries;
        this.outlook = outlook;
        this.state = outlook.state();
        this.timings = timings;
        this.writers = writers;
        this.owners = state.shards().stream().map(Shard::owner).collect(Collectors.toSet());
    }

    /** The backends that another writer reaches and this one does not. */
    List<String> missedBy(Writer writer) {
        return state.backends().keySet().stream()
                .filter(backend ->
                        !reaches(writer, backend) && writers.stream().anyMatch(other -> hasJustReached(other, backend)))
                .toList();
    }

    /** Whether this writer has been cut off from a backend for a while that another has reached all along. */
    boolean isCutOff(Writer writer, String backend) {
        return writers.stream().anyMatch(other -> outreaches(other, writer, backend, timings.linkSilence()));
    }

    /** @param isStuck whether a shard's takeover has lasted for long */
    List<Move> moves(Predicate<Shard> isStuck) {
        Set<String> stuckOwners =
                state.shards().stream().filter(isStuck).map(Shard::owner).collect(Collectors.toSet());
        Map<String, Writer> troubled = new HashMap<>();
        for (Writer writer : writers) {
            if (writer.undialable()
                    || writer.secluded()
                    || state.isHandingOver(writer.name())
                    || !outlook.hasMemory(writer.name())
                    || !writer.condition().reach().missed().isEmpty()
                    || !missedBy(writer).isEmpty()
                    || stuckOwners.contains(writer.name())
                    || !writer.condition().unwritable().isEmpty()) {
                troubled.put(writer.name(), writer);
            }
        }
        if (troubled.isEmpty()) {
            return List.of();
        }
        return deal(shard -> {
            Writer owner = troubled.get(shard.owner());
            return owner == null ? Stream.empty() : writers.stream().filter(heirsOf(shard, owner, isStuck.test(shard)));
        });
    }

    /** Heirs for all shards of a dead writer, if any other writer is limited or cold. */
    List<Move> pastTheLimited(String dead) {
        List<Writer> others = writers.stream()
                .filter(writer -> !writer.name().equals(dead) && !state.isHandingOver(writer.name()))
                .toList();
        return others.stream().noneMatch(writer -> writer.isLimited() || writer.cold())
                ? List.of()
                : deal(shard -> shard.owner().equals(dead)
                        ? others.stream().filter(heir -> heir.alert() && !heir.undialable())
                        : Stream.empty());
    }

    /** Heirs for the shards that leave these {@link Laggards}. None is urgent, so only a quick takeover will do. */
    List<Move> relief(Map<String, Laggards.Relief> laggards, Predicate<String> isSlow) {
        Set<Integer> leaving = new TreeSet<>();
        laggards.forEach((laggard, relief) -> {
            List<Shard> own = state.shards().stream()
                    .filter(shard -> shard.owner().equals(laggard))
                    .toList();
            own.stream()
                    .filter(shard -> shard.settledOn(shard.target()))
                    .limit(relief == Laggards.Relief.ALL ? own.size() : Math.ceilDiv(own.size(), 2))
                    .forEach(shard -> leaving.add(shard.number()));
        });
        return leaving.isEmpty()
                ? List.of()
                : deal(shard -> writers.stream()
                        .filter(heir -> leaving.contains(shard.number())
                                && heir.trusted()
                                && !heir.isLimited()
                                && !heir.cold()
                                && !isSlow.test(heir.name())
                                && !state.isHandingOver(heir.name())
                                && heir.condition().ready()
                                && hasJustReached(heir, shard.backend())
                                && outlook.isQuick(shard, heir.name())));
    }

    /** Gives each shard to the best of its heirs, if it has any. */
    private List<Move> deal(Function<Shard, Stream<Writer>> heirs) {
        Map<String, Integer> counts = new HashMap<>();
        state.shards().forEach(shard -> counts.merge(shard.owner(), 1, Integer::sum));
        int burden = SlowStart.MOST_BURDEN * Math.ceilDiv(state.shards().size(), Math.max(1, writers.size()));
        List<Move> moves = new ArrayList<>();
        for (Shard shard : state.shards()) {
            heirs.apply(shard)
                    .min(Comparator.comparing((Writer heir) -> !heir.trusted())
                            .thenComparingLong(heir -> outlook.holdersMissed(shard, heir.name()))
                            .thenComparing(heir -> counts.getOrDefault(heir.name(), 0) >= heir.mostShards())
                            .thenComparing(heir -> heir.cold() || counts.getOrDefault(heir.name(), 0) >= burden)
                            .thenComparing(heir -> counts.getOrDefault(heir.name(), 0)))
                    .ifPresent(heir -> {
                        counts.merge(heir.name(), 1, Integer::sum);
                        moves.add(new Move(shard.number(), shard.chain().epoch(), heir.name()));
                    });
        }
        return moves;
    }

    private Predicate<Writer> heirsOf(Shard shard, Writer owner, boolean isStuck) {
        Set<String> needed = new TreeSet<>(Set.of(shard.backend()));
        shard.chain().unended().stream().map(Segment::backend).forEach(needed::add);
        boolean isStranded = shard.isOpen()
                ? state.backends().values().stream()
                        .filter(backend -> !backend.excluded() || needed.contains(backend.name()))
                        .map(BackendSpec::name)
                        .noneMatch(backend -> reaches(owner, backend))
                : !needed.stream().allMatch(backend -> reaches(owner, backend));
        if (state.isHandingOver(owner.name()) && !shard.isOpen()) {
            // Its owner cannot leave the backend either, so any other writer is as good.
            return heir -> heir.alert() && !heir.undialable() && !state.isHandingOver(heir.name());
        }
        boolean isUnwritable = owner.condition().unwritable().contains(shard.number());
        return heir -> !heir.name().equals(owner.name())
                && !heir.undialable()
                && !state.isHandingOver(heir.name())
                && needed.stream().allMatch(backend -> hasJustReached(heir, backend))
                && (owner.undialable()
                        || (owner.secluded()
                                && !heir.secluded()
                                && heir.trusted()
                                && outlook.isGood(shard, heir.name()))
                        || (state.isHandingOver(owner.name()) && outlook.isGood(shard, heir.name()))
                        || (isStuck && !outlook.hasMemory(owner.name()) && outlook.hasMemory(heir.name()))
                        || (isStuck
                                && outlook.hasMemory(heir.name())
                                && outlook.holdersMissed(shard, heir.name())
                                        < outlook.holdersMissed(shard, owner.name()))
                        || (!shard.isOpen()
                                && heir.trusted()
                                && outlook.hasMemory(heir.name())
                                && outlook.needsFence(shard, owner.name())
                                && heir.condition().reach().missed().isEmpty())
                        || (isStranded
                                && needed.stream()
                                        .anyMatch(backend -> outreaches(heir, owner, backend, timings.linkSilence())))
                        || outreaches(heir, owner, shard.target(), timings.patientSilence())
                        || (isUnwritable
                                && outlook.isGood(shard, heir.name())
                                && needed.stream().anyMatch(backend -> canAppend(heir, owner, backend, needed)))
                        || (isStuck
                                && outlook.hasMemory(heir.name())
                                && needed.stream()
                                        .anyMatch(backend -> tried(owner, backend, false) == Outcome.FAILED
                                                && canAppend(heir, owner, backend, needed))));
    }

    private boolean reaches(Writer writer, String backend) {
        return writer.contact(backend).isWithin(timings.linkSilence());
    }

    /** If the backend had died when another writer last heard it, this would no longer hold. */
    private boolean hasJustReached(Writer writer, String backend) {
        return writer.alert() && writer.contact(backend).isWithin(timings.overdueHeartbeat());
    }

    /** After an outage writers connect again one by one, so being first counts only after a longer time. */
    private boolean outreaches(Writer heir, Writer owner, String backend, Duration leastSilence) {
        Duration silence = owner.contact(backend).silence();
        Duration unbroken = heir.contact(backend).unbroken();
        // A process that has just started is slow to make its first connections.
        Duration limit = owner.contact(backend).unbroken().isZero() ? timings.patientSilence() : leastSilence;
        return silence.compareTo(limit) >= 0
                && hasJustReached(heir, backend)
                && (unbroken.compareTo(silence) >= 0 || unbroken.compareTo(timings.patientSilence()) >= 0);
    }

    /** One needed backend is enough: a stuck owner has tried one that nobody else uses, and the heir suspects none of them. */
    private boolean canAppend(Writer writer, Writer owner, String backend, Set<String> needed) {
        List<String> distrusted = writer.condition().reach().distrusted();
        return writer.trusted()
                && (writer.condition().ready()
                        || (!distrusted.isEmpty() && distrusted.stream().noneMatch(needed::contains)))
                && writer.contact(backend).unbroken().compareTo(timings.settling()) >= 0
                && writer.condition().unwritable().isEmpty()
                && (tried(writer, backend, false) == Outcome.PASSED || alonePassesDry(writer, owner, backend));
    }

    /** An heir with no shard cannot show that a bucket takes writes, but it can show that the owner's never get that far. */
    private boolean alonePassesDry(Writer heir, Writer owner, String backend) {
        return state.backend(backend).servedBy() == Role.OBJECT_LOG
                && !owners.contains(heir.name())
                && tried(heir, backend, true) == Outcome.PASSED
                && tried(owner, backend, true) == Outcome.FAILED;
    }

    private Outcome tried(Writer writer, String backend, boolean dry) {
        return tries.of(requireNonNull(state.members().get(writer.name())), state.backend(backend), dry);
    }
}
