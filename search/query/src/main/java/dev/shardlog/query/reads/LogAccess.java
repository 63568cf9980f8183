package dev.shardlog.query.reads;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.documents.mapping.HiddenFields;
import dev.shardlog.query.routing.Access;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Principal;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Keeps {@link HiddenFields} from a reader of the log, or of what is made from it. Ask it after reading, so that it knows each index. */
public record LogAccess(Access access) {
    /** Whether this caller has to be kept from anything. A plain log has no mappings. */
    public boolean restricts(Principal caller) {
        return !HiddenFields.areOpenTo(caller)
                && !access.metadata.state().layout().isEmpty();
    }

    /** Those of these indexes whose writes the caller may not see. */
    public CompletableFuture<Set<String>> closedTo(Principal caller, List<String> indexes) {
        return indexes.isEmpty() || !restricts(caller)
                ? completedFuture(Set.of())
                : access.persist(access.metadata::confirmed)
                        .thenApply(state -> indexes.stream()
                                .distinct()
                                .filter(name -> HiddenFields.mayBeLogged(state, name))
                                .collect(Collectors.toSet()));
    }

    /** It refuses rather than leave fields out, since a copy that lacked them would not know. */
    public CompletableFuture<Done> require(Principal caller, List<String> indexes) {
        return closedTo(caller, indexes).thenApply(closed -> {
            if (!closed.isEmpty()) {
                throw HiddenFields.refusal(
                        "reading the writes to " + closed.stream().sorted().toList());
            }
            return Done.DONE;
        });
    }
}
