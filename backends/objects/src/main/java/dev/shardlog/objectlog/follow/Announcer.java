package dev.shardlog.objectlog.follow;

import dev.shardlog.objectlog.service.ServiceMessages.Announced;
import dev.shardlog.objectlog.service.ServiceMessages.StoredNews;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Tells {@link Follower}s which shared objects one incarnation has stored, in the order in which their puts ended. */
public final class Announcer {
    static final Duration LONGEST_WAIT = Duration.ofSeconds(1);

    /** A follower that is new, or further behind, gets only so many. Readers have gone to the writer for the rest. */
    private static final int KEPT = 8;

    private final Loop loop;
    private final Deque<Announced> latest = new ArrayDeque<>();
    private final List<Runnable> waiting = new ArrayList<>();
    private long announced;

    public Announcer(Loop loop) {
        this.loop = loop;
    }

    public void announce(long sequence, int bytes) {
        announced++;
        latest.addLast(new Announced(sequence, bytes));
        if (latest.size() > KEPT) {
            latest.removeFirst();
        }
        List<Runnable> woken = List.copyOf(waiting);
        waiting.clear();
        woken.forEach(Runnable::run);
    }

    /** @param heard how many announcements the follower has had */
    public CompletableFuture<StoredNews> await(long heard) {
        CompletableFuture<StoredNews> news = new CompletableFuture<>();
        Runnable tell = () -> news.complete(new StoredNews(
                announced,
                latest.stream()
                        .skip(Math.max(0, latest.size() - (announced - heard)))
                        .toList()));
        if (heard < announced) {
            tell.run();
        } else {
            waiting.add(tell);
            Loop.Timer timer = loop.schedule(LONGEST_WAIT, () -> {
                waiting.remove(tell);
                tell.run();
            });
            loop.after(news, timer::cancel);
        }
        return news;
    }
}
