package dev.shardlog.objectlog.service;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Does long work on the loop in slices, so that appends are served in between. */
public final class Slices {
    private static final int ITEMS = 32;

    private Slices() {}

    public static <T> CompletableFuture<Done> forEach(Loop loop, Collection<T> items, Consumer<T> action) {
        Iterator<T> left = List.copyOf(items).iterator();
        CompletableFuture<Done> done = new CompletableFuture<>();
        new Runnable() {
            @Override
            public void run() {
                for (int count = 0; count < ITEMS && left.hasNext(); count++) {
                    action.accept(left.next());
                }
                if (left.hasNext()) {
                    loop.execute(this);
                } else {
                    done.complete(Done.DONE);
                }
            }
        }.run();
        return done;
    }
}
