package dev.shardlog.client;

import dev.shardlog.protocol.Aliases;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.Collection;

/**
 * Knows up to which version of the aliases every shard refuses older ones. Until a swap has got so far, a write to the new index
 * could be followed by a later one, through a node that has missed the swap, to the old. It lives on a loop.
 */
final class SwapFence {
    private static final Duration PAUSE = Duration.ofMillis(500);

    private final Loop loop;
    private final Router router;
    private boolean following;
    private boolean fencing;
    private long fenced;

    SwapFence(Loop loop, Router router) {
        this.loop = loop;
        this.router = router;
    }

    /** The swaps before the first call count as complete, or a node that starts while a shard is down could not use its aliases. */
    void follow() {
        if (!following) {
            following = true;
            fenced = router.aliases().version();
        }
        advance();
    }

    /** Whether no shard can log a write to where one of these names once led. A free name's writers were fenced before it was taken. */
    boolean covers(Aliases aliases, Collection<String> names) {
        return !following
                || aliases.version() <= fenced
                || names.stream()
                        .flatMap(name -> aliases.formerOf(name).stream())
                        .allMatch(former -> former.free() || former.until() <= fenced);
    }

    private void advance() {
        long version = router.aliases().version();
        if (fencing || version <= fenced) {
            return;
        }
        fencing = true;
        loop.when(
                router.fenceAliases(version, loop.nowNs() + PAUSE.toNanos()),
                done -> {
                    fenced = version;
                    goOn();
                },
                failure -> loop.schedule(PAUSE, this::goOn));
    }

    private void goOn() {
        fencing = false;
        advance();
    }
}
