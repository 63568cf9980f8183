package dev.shardlog.indexer.replay;

import dev.shardlog.cluster.Bases;
import dev.shardlog.indexer.resources.IndexerContext;
import dev.shardlog.query.messages.ReplayMessages;
import dev.shardlog.query.messages.ReplayMessages.Page;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs one {@link Replay} at a time, and ends it when its reader has gone. It lives on the loop. */
public final class Replays {
    /** No partition gets this id, so nothing else uses its folder. */
    static final int FOLDER = 999_999_999;

    private static final Duration LONGEST_POLL = Duration.ofSeconds(2);
    private static final Duration PATROL = Duration.ofSeconds(5);

    /** Longer than its reader waits for one page to be applied. */
    private static final Duration IDLE = Duration.ofSeconds(90);

    private final IndexerContext around;
    private final Loop loop;
    private final Worker worker;
    private @Nullable Replay running;
    private long askedNs;

    public Replays(IndexerContext around) {
        this.around = around;
        this.loop = around.loop();
        this.worker = loop.backgroundWorker("replays");
        loop.every(PATROL, this::patrol);
    }

    public CompletableFuture<Page> read(ReplayMessages.Read request) {
        Replay replay = running != null && running.task.id() == request.task().id() ? running : start(request);
        askedNs = loop.nowNs();
        CompletableFuture<Page> answer = new CompletableFuture<>();
        Loop.Timer timer = loop.schedule(LONGEST_POLL, () -> answer.complete(Page.PENDING));
        CompletableFuture<Page> page = replay.page(request.page());
        loop.when(page, answer::complete, failure -> answer.completeExceptionally(ReplayMessages.asAnswer(failure)));
        loop.after(page, timer::cancel);
        return answer;
    }

    private Replay start(ReplayMessages.Read request) {
        if (request.page() > 0) {
            throw new Failure(Failure.Kind.NOT_FOUND, around.name() + " has ended that replay");
        }
        if (running != null
                && !running.isOver()
                && !running.task.job().equals(request.task().job())) {
            throw new Failure(
                    Failure.Kind.OVERLOADED, around.name() + " is busy with a replay for " + running.task.job());
        }
        end();
        running = new Replay(around, worker, request.task());
        return running;
    }

    private void end() {
        if (running != null) {
            running.close();
            running = null;
        }
    }

    private void patrol() {
        if (running != null && (loop.hasElapsed(askedNs, running.isOver() ? PATROL : IDLE) || !isHeld(running))) {
            end();
            loop.detach(worker.run(() -> ScratchCopy.deleteFiles(around, FOLDER)));
        }
    }

    /** Deletes what an earlier process has left among the node's folders, or what could not be deleted before. */
    public void tidy(Set<Integer> folders) {
        if (running == null && folders.contains(FOLDER)) {
            loop.detach(worker.run(() -> ScratchCopy.deleteFiles(around, FOLDER)));
        }
    }

    /** A job that has ended no longer holds the log. */
    private boolean isHeld(Replay replay) {
        return !loop.hasElapsed(askedNs, PATROL)
                || around.metadata().state().versionOf(Bases.holdKey(replay.task.job())) > 0;
    }
}
