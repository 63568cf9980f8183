package dev.shardlog.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.protocol.Aliases;
import dev.shardlog.protocol.UsedNames;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Gets a writer's {@link Aliases} page by page. It fails transiently if they change meanwhile. */
final class AliasDownload {
    private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(1);

    private final Detours detours;
    private final Address writer;
    private final UsedNames current;
    private final Map<String, Aliases.Alias> byName = new HashMap<>();

    AliasDownload(Detours detours, Address writer, UsedNames current) {
        this.current = current;
        this.detours = detours;
        this.writer = writer;
    }

    CompletableFuture<Aliases> run() {
        return ask("").thenCompose(first -> take(first, first.part().version()));
    }

    private CompletableFuture<Aliases.Page> ask(String from) {
        return detours.call(writer, new Aliases.Lookup(from, current), PAGE_TIMEOUT);
    }

    private CompletableFuture<Aliases> take(Aliases.Page page, long version) {
        if (page.part().version() != version) {
            throw Failure.retryable("the aliases changed while they were fetched");
        }
        byName.putAll(page.part().byName());
        String next = page.next();
        return next == null
                ? completedFuture(new Aliases(version, byName))
                : ask(next).thenCompose(later -> take(later, version));
    }
}
