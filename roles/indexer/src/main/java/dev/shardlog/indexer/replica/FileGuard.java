package dev.shardlog.indexer.replica;

import dev.shardlog.index.store.IndexStore;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.lucene.store.AlreadyClosedException;

/**
 * Tells trouble with a replica's files, which ends the replica, from a bug, which ends the node.
 *
 * @param end any thread may call it, any number of times
 */
public record FileGuard(IndexStore store, Consumer<Exception> end) {
    /** Runs a task on the files of these replicas. After trouble with them, it fails transiently. */
    public static <T> CompletableFuture<T> run(Worker worker, List<FileGuard> guards, Callable<T> task) {
        return worker.run(() -> {
            T result;
            try {
                result = task.call();
            } catch (IOException | RuntimeException trouble) {
                guards.forEach(FileGuard::requireUndamaged);
                boolean down = guards.stream().anyMatch(guard -> guard.store.isDown());
                boolean ofFiles = trouble instanceof IOException
                        || trouble instanceof UncheckedIOException
                        || trouble instanceof AlreadyClosedException
                        || down;
                if (!ofFiles) {
                    throw trouble;
                }
                if (!(down && guards.size() > 1)) {
                    guards.forEach(guard -> guard.end.accept(trouble));
                }
                throw unusable(trouble);
            }
            // An earlier task's failed read may have left a reader that this one used in a wrong state.
            guards.forEach(FileGuard::requireUndamaged);
            return result;
        });
    }

    void requireUndamaged() {
        IOException damage = store.folder().damage();
        if (damage != null) {
            end.accept(damage);
            throw unusable(damage);
        }
    }

    private static Failure unusable(Exception trouble) {
        return Failure.retryable("the index files are unusable: " + trouble);
    }

    interface Action {
        void run() throws IOException;
    }

    static Callable<Done> done(Action action) {
        return () -> {
            action.run();
            return Done.DONE;
        };
    }
}
