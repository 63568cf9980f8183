package dev.shardlog.cluster.status;

import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.BundledStore;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Shard;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Placement.Holder;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Reach;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Whether a writer could take a shard over now. A takeover needs the open segment's servers, which only the present owner can
 * do without. So a shard that has a working owner is moved only with a good outlook.
 */
public final class TakeoverOutlook {
    private final ClusterState state;
    private final Function<String, Condition> conditions;
    private final Predicate<Member> readsBucket;

    /** By backend. It is asked for each pair of a shard and a writer. */
    private final Map<String, List<Member>> services = new HashMap<>();

    /**
     * @param conditions what each node has last said
     * @param readsBucket {@link BucketTries#hasJustPassed}
     */
    public TakeoverOutlook(ClusterState state, Function<String, Condition> conditions, Predicate<Member> readsBucket) {
        this.state = state;
        this.conditions = conditions;
        this.readsBucket = readsBucket;
    }

    public ClusterState state() {
        return state;
    }

    public Function<String, Condition> conditions() {
        return conditions;
    }

    public boolean isGood(Shard shard, String heir) {
        List<String> missed = conditions.apply(heir).reach().missed();
        return hasMemory(heir) && shard.chain().unended().stream().allMatch(segment -> canSeal(segment, missed));
    }

    /** Whether it is good, and the heir could then write. It must have heard the shard's backend within {@code silence}. */
    public boolean canTakeOver(Shard shard, String heir, Duration silence) {
        Reach reach = conditions.apply(heir).reach();
        return isGood(shard, heir)
                && !reach.cannotAppend()
                && reach.contactWith(shard.backend()).isWithin(silence);
    }

    /** Whether it is good, and needs no fence. */
    public boolean isQuick(Shard shard, String heir) {
        return isGood(shard, heir) && !needsFence(shard, heir);
    }

    /** Whether this writer's takeover may fence an object-log service that is up. That is slow, and ends its other segments too. */
    public boolean needsFence(Shard shard, String writer) {
        List<String> missed = conditions.apply(writer).reach().missed();
        return shard.chain().unended().stream()
                .filter(segment -> state.backend(segment.backend()).servedBy() == Role.OBJECT_LOG)
                .anyMatch(segment -> missed.stream().anyMatch(segment.placement()::names));
    }

    public boolean hasMemory(String writer) {
        return !conditions.apply(writer).figures().containsKey(Condition.TABLES_FULL);
    }

    /** How many of the servers that a takeover would ask are up, and do not answer this writer. */
    public long holdersMissed(Shard shard, String writer) {
        return conditions.apply(writer).reach().missed().stream()
                .filter(server -> shard.chain().unended().stream()
                        .anyMatch(segment -> segment.placement().names(server)))
                .count();
    }

    private boolean canSeal(Segment segment, List<String> missed) {
        BackendSpec backend = state.backend(segment.backend());
        if (backend.servedBy() == Role.BROKER) {
            return segment.placement().holders().stream()
                            .filter(holder -> isSilentOrFormer(holder, missed))
                            .count()
                    < backend.quorum();
        }
        return services.computeIfAbsent(backend.name(), this::usableServices).stream()
                .anyMatch(service -> !missed.contains(service.name()) && hasBucket(service));
    }

    private List<Member> usableServices(String backend) {
        return BundledStore.obstacle(state, backend).isPresent()
                ? List.of()
                : state.members(Role.OBJECT_LOG).stream()
                        .filter(service -> service.up() && service.backend().equals(backend))
                        .toList();
    }

    private boolean isSilentOrFormer(Holder holder, List<String> missed) {
        Member broker = state.members().get(holder.name());
        return broker != null
                && (!broker.up() || broker.incarnation() != holder.incarnation() || missed.contains(holder.name()));
    }

    private boolean hasBucket(Member service) {
        return Fault.canWork(service.role(), conditions.apply(service.name())) && readsBucket.test(service);
    }
}
