package dev.shardlog.objectlog.spare;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.ReleasedLog;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.loglet.Survey;
import dev.shardlog.objectlog.format.Keys.Pack;
import dev.shardlog.objectlog.service.ServiceContext;
import dev.shardlog.objectlog.service.ServiceMessages.SurveySpares;
import dev.shardlog.objectlog.spare.SpareStore.Sized;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** See {@link dev.shardlog.loglet.Backend#spares}. */
final class SpareSurvey {
    private static final Duration ANSWER_KEPT = Duration.ofSeconds(2);

    private final ServiceContext context;
    private final SpareStore store;
    private final PackNames names;
    private final ReleasedLog log;
    private final Map<SurveySpares, CompletableFuture<Survey>> surveys = new HashMap<>();

    SpareSurvey(ServiceContext context, SpareStore store, PackNames names, ReleasedLog log) {
        this.context = context;
        this.store = store;
        this.names = names;
        this.log = log;
    }

    /** A survey may outlast a request, and the next one then finds it. */
    CompletableFuture<Survey> of(SurveySpares request) {
        CompletableFuture<Survey> survey = surveys.get(request);
        if (survey == null) {
            // A service that has just started knows of no rebuild, and of no run under which packs are named.
            survey = context.registry().sync().thenCompose(synced -> run(request));
            surveys.put(request, survey);
            context.loop().after(survey, () -> context.loop().schedule(ANSWER_KEPT, () -> surveys.remove(request)));
        }
        return survey.copy();
    }

    private CompletableFuture<Survey> run(SurveySpares request) {
        CompletableFuture<List<Pack>> ofNewSegments =
                context.registry().isRebuilding() ? names.ofNewSegments(request.shard()) : completedFuture(List.of());
        return ofNewSegments
                .thenCompose(named -> store.list(request.shard()).thenCompose(listed -> {
                    Map<SegmentId, Long> left = new TreeMap<>();
                    Stream.concat(named.stream().map(Pack::first), listed.keySet().stream())
                            .filter(id -> context.registry().fate(id) instanceof Fate.Open)
                            .forEach(id -> left.put(id, 0L));
                    request.left().forEach(segment -> left.put(segment.id(), segment.length()));
                    return Futures.all(left.entrySet().stream()
                            .map(each -> ifLonger(
                                    each.getKey(), each.getValue(), listed.getOrDefault(each.getKey(), List.of())))
                            .toList());
                }))
                .thenApply(
                        found -> new Survey(found.stream().flatMap(List::stream).toList(), List.of()))
                .thenCompose(survey -> Futures.all(request.left().stream()
                                .filter(left -> isReplaced(left, survey))
                                .map(left -> SpareProof.mend(context.loop(), store, log.remainsOf(left)))
                                .toList())
                        .thenApply(mended -> survey));
    }

    /** Whether the brokers have something that they will delete once the chain names the packs instead. */
    private static boolean isReplaced(Survey.Left left, Survey survey) {
        return left.length() > 0
                && survey.segments().stream().anyMatch(spare -> spare.id().equals(left.id()));
    }

    private CompletableFuture<List<Survey.Item>> ifLonger(SegmentId id, long left, List<Sized> listed) {
        return unlisted(id, listed.stream().map(Sized::pack).collect(Collectors.toSet()))
                .thenCompose(unlisted -> PackReach.length(
                        Stream.concat(listed.stream(), unlisted.stream()).toList(), left, store::readableUntil))
                .thenApply(length -> {
                    if (length == left) {
                        return List.of();
                    }
                    // Readers go by listings.
                    if (PackReach.last(listed, left)
                                    .map(last -> last.pack().next())
                                    .orElse(0L)
                            < length) {
                        throw Failure.retryable("the bucket to list its copy of segment " + id);
                    }
                    return List.of(new Survey.Item(id, Placement.SPARE, length, null));
                });
    }

    /** Their sizes are not known, so they are taken to be full. */
    private CompletableFuture<List<Sized>> unlisted(SegmentId id, Set<Pack> listed) {
        return names.of(Stream.of(id))
                .thenCompose(named -> Futures.all(named.stream()
                        .filter(pack -> pack.first().equals(id) && !listed.contains(pack))
                        .map(pack -> store.has(pack)
                                .thenApply(has -> has ? List.of(new Sized(pack, store.packBytes())) : List.<Sized>of()))
                        .toList()))
                .thenApply(stored -> stored.stream().flatMap(List::stream).toList());
    }
}
