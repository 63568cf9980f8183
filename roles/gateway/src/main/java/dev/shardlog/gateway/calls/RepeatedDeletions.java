package dev.shardlog.gateway.calls;

import static java.util.stream.Collectors.toCollection;

import dev.shardlog.client.api.MetadataVersion;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.ElapsedTime;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Subjects;
import dev.shardlog.cluster.ValueKey;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.gateway.http.ApiCall;
import dev.shardlog.gateway.http.Order;
import dev.shardlog.gateway.http.RouteTable;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Wire;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses once a deletion with no version that repeats a recent one, and would take an index that has been made since. It may be a
 * copy that the network has held, and only a caller that still waits sends it again.
 *
 * <p>It does so only for clients that resend after a 503 by themselves. Any other would fail at a deletion that is meant.
 *
 * <p>Its notes also keep the {@link Order.Refusals}, each as a refused request for no index.
 */
final class RepeatedDeletions implements Order.Refusals {
    /**
     * The last time that a list of names was asked for.
     *
     * @param scopes the indexes that it stood for then
     * @param refusedMicros null unless it was refused
     */
    record Asked(
            Set<String> scopes,
            long elapsedMillis,
            @Nullable Long refusedMicros) {}

    private static final String PREFIX = ValueKey.ASKED_DELETIONS.text();
    private static final List<String> RESENDING_CLIENTS = List.of("opensearch-py/", "opensearch-js/");
    private static final Duration KEPT_FOR = Duration.ofMinutes(15);
    private static final long RESEND_WITHIN_MICROS = TimeUnit.SECONDS.toMicros(10);
    private static final int MOST_KEPT = 4096;

    private final Metadata metadata;

    RepeatedDeletions(Metadata metadata) {
        this.metadata = metadata;
    }

    @Override
    public Command noting(ClusterState state, String subject) {
        return noting(state, PREFIX + subject, new Asked(Set.of(), ElapsedTime.millis(state), metadata.nowMicros()));
    }

    @Override
    public long recentVersion(ClusterState state, String subject) {
        Asked last = recall(state, PREFIX + subject);
        return last == null || isResendOverdue(last) ? 0 : state.versionOf(PREFIX + subject);
    }

    /** Goes before an endpoint that deletes the indexes of its path, inside its order. */
    RouteTable.Endpoint guarding(RouteTable.Endpoint deletion) {
        return call -> {
            if (call.header(MetadataVersion.HEADER) != null || !resendsByItself(call)) {
                return deletion.answer(call);
            }
            List<String> names = Names.parts(call.indexes());
            return metadata.sync()
                    .thenCompose(state -> admit(call, names, state))
                    .thenCompose(admitted -> deletion.answer(call));
        };
    }

    private static boolean resendsByItself(ApiCall call) {
        String agent = call.header("User-Agent");
        return agent != null && RESENDING_CLIENTS.stream().anyMatch(agent::startsWith);
    }

    private CompletableFuture<?> admit(ApiCall call, List<String> names, ClusterState state) {
        String key = Subjects.named(PREFIX, call.indexes());
        Set<String> scopes = names.stream()
                .filter(name -> Names.isIndex(state, name))
                .map(name -> Names.presentScope(state, name))
                .collect(toCollection(TreeSet::new));
        long elapsedMillis = ElapsedTime.millis(state);
        if (scopes.isEmpty() || !mayBeLateCopy(recall(state, key), scopes)) {
            return metadata.commit(noting(state, key, new Asked(scopes, elapsedMillis, null)));
        }
        return call.asOrder()
                .refuseUntilResent(
                        noting(state, key, new Asked(scopes, elapsedMillis, metadata.nowMicros())),
                        Failure.retryable("nothing was deleted, because [" + call.indexes()
                                + "] has been made since an equal request, of which this may be a late copy."
                                + " If it is meant, send it again at once"));
    }

    private boolean mayBeLateCopy(@Nullable Asked last, Set<String> scopes) {
        return last != null && (!last.scopes().containsAll(scopes) || isResendOverdue(last));
    }

    private boolean isResendOverdue(Asked last) {
        Long refusedMicros = last.refusedMicros();
        return refusedMicros != null && Math.abs(metadata.nowMicros() - refusedMicros) > RESEND_WITHIN_MICROS;
    }

    private static @Nullable Asked recall(ClusterState state, String key) {
        return Stream.ofNullable(state.values().get(key))
                .map(stored -> Wire.decode(stored.bytes(), Asked.class))
                .filter(asked -> !ElapsedTime.hasPassed(state, asked.elapsedMillis(), KEPT_FOR))
                .findAny()
                .orElse(null);
    }

    /** It also removes the oldest notes, while those have expired or are too many. */
    private static Command.Put noting(ClusterState state, String key, Asked asked) {
        List<String> kept = new ArrayList<>(state.values(PREFIX).keySet());
        kept.sort(Comparator.comparingLong(state::versionOf));
        int gone = Math.max(0, kept.size() + 1 - MOST_KEPT);
        while (gone < kept.size() && recall(state, kept.get(gone)) == null) {
            gone++;
        }
        return new Command.Put(Map.of(), Map.of(key, Wire.encode(asked)), List.copyOf(kept.subList(0, gone)));
    }
}
