package dev.shardlog.broker;

import dev.shardlog.loglet.Registry;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.util.List;
import java.util.function.Supplier;

/** Tells the cluster when a broker whose disk was declared lost can answer for that disk's runs again. */
final class DiskReturn {
    private final Loop loop;
    private final Registry registry;
    private final String name;
    private final Supplier<List<Long>> runsSinceEmpty;
    private boolean committing;

    DiskReturn(Loop loop, Registry registry, String name, Supplier<List<Long>> runsSinceEmpty) {
        this.loop = loop;
        this.registry = registry;
        this.name = name;
        this.runsSinceEmpty = runsSinceEmpty;
        registry.onChange(this::tell);
        tell();
    }

    /** A takeover that got this broker's answer earlier would leave a needless gap. */
    void requireTold() {
        if (isUntold()) {
            throw Failure.retryable(name + " has yet to record that its disk is back");
        }
    }

    private boolean isUntold() {
        return !stillLost().equals(registry.lostRuns(name));
    }

    private List<Long> stillLost() {
        return registry.lostRuns(name).stream()
                .filter(run -> Evidence.isEmptiedSince(run, runsSinceEmpty.get()))
                .toList();
    }

    private void tell() {
        if (!committing && isUntold()) {
            committing = true;
            loop.after(
                    registry.withdrawLoss(name, stillLost()),
                    () -> loop.schedule(loop.timings().heartbeat(), () -> {
                        committing = false;
                        tell();
                    }));
        }
    }
}
