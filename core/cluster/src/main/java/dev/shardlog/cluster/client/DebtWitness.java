package dev.shardlog.cluster.client;

import dev.shardlog.cluster.AddedBrokers;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A broker's part in letting {@link AddedBrokers} work while the archive is behind. On other nodes it does nothing. */
public final class DebtWitness {
    private static final Duration GAP = Duration.ofMillis(100);

    private final Loop loop;
    private final Metadata metadata;
    private final String name;
    private final ArchiveWaits waits;
    private boolean busy;

    public DebtWitness(Loop loop, Metadata metadata, String name) {
        this.loop = loop;
        this.metadata = metadata;
        this.name = name;
        this.waits = new ArchiveWaits(loop, metadata);
        metadata.onChange(this::advance);
    }

    private void advance() {
        List<String> added = busy ? List.of() : AddedBrokers.waitingFor(metadata.state(), name);
        if (!added.isEmpty()) {
            busy = true;
            loop.after(
                    Futures.all(added.stream().map(this::stepFor).toList()),
                    () -> loop.schedule(GAP, () -> {
                        busy = false;
                        advance();
                    }));
        }
    }

    private CompletableFuture<Done> stepFor(String added) {
        long joinedAt = AddedBrokers.joinedAt(metadata.state(), added);
        return metadata.debtOnDisk() < joinedAt
                ? waits.archivedOrOwed(joinedAt)
                : metadata.commit(AddedBrokers.noted(added, name)).thenApply(noted -> Done.DONE);
    }
}
