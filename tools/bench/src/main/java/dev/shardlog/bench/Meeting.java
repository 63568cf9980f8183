package dev.shardlog.bench;

import dev.shardlog.client.api.ConsumerList;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Where the parts of a run wait for each other. They leave notes as the names of consumers, which every cluster can keep,
 * so generators need no port and no secret beyond the token.
 */
final class Meeting {
    private static final Duration POLL = Duration.ofMillis(300);
    private static final Duration PATIENCE = Duration.ofMinutes(15);

    /** Every part must read the time of the start before it comes. */
    private static final Duration NOTICE = Duration.ofSeconds(4);

    private final Stage stage;
    private final Part part;

    Meeting(Stage stage) {
        this.stage = stage;
        this.part = stage.part();
    }

    /** Returns time 0 by the wall clock, once every part is ready. The machines' clocks must agree. */
    long agreeOnStartMs() throws InterruptedException {
        if (part.count() == 1) {
            return System.currentTimeMillis();
        }
        gather("ready");
        if (!part.leads()) {
            return await("start", 1).getFirst()[1];
        }
        long startMs = System.currentTimeMillis() + NOTICE.toMillis();
        String note = post("start", startMs);
        stage.workers().start(() -> {
            Thread.sleep(NOTICE);
            Calls.insist(() -> stage.api().removeConsumer(note));
        });
        return startMs;
    }

    /** The leading part waits for the others, and gets the sums of all parts' numbers. The others go on at once. */
    long[] gather(String step, long... numbers) throws InterruptedException {
        long[] sums = numbers.clone();
        if (!part.leads()) {
            post(step, numbers);
        } else if (part.count() > 1) {
            for (long[] note : await(step, part.count() - 1)) {
                Arrays.setAll(sums, i -> sums[i] + note[i + 1]);
            }
            forget(step);
        }
        return sums;
    }

    /** Every part waits for all the others. The notes stay until {@link #forget}, after a later {@link #gather}. */
    void awaitAll(String step) throws InterruptedException {
        if (part.count() > 1) {
            post(step);
            await(step, part.count());
        }
    }

    /** The leading part removes the notes of a step that every part has passed. */
    void forget(String step) throws InterruptedException {
        if (part.leads() && part.count() > 1) {
            for (String note : notes(step)) {
                Calls.insist(() -> stage.api().removeConsumer(note));
            }
        }
    }

    /** A note is {@code INDEX.STEP.PART.NUMBER...}. */
    private String post(String step, long... numbers) throws InterruptedException {
        String note = prefix(step)
                + part.number()
                + Arrays.stream(numbers).mapToObj(number -> "." + number).collect(Collectors.joining());
        Calls.insist(() -> stage.api().registerConsumer(note));
        return note;
    }

    private List<long[]> await(String step, int count) throws InterruptedException {
        long startNs = System.nanoTime();
        List<String> notes = notes(step);
        for (; notes.size() < count; notes = notes(step)) {
            if (System.nanoTime() - startNs > PATIENCE.toNanos()) {
                throw Failure.unknown("waiting for '" + step + "' from other parts, this one heard only " + notes);
            }
            Thread.sleep(POLL);
        }
        return notes.stream()
                .map(note -> Arrays.stream(note.substring(prefix(step).length()).split("\\.", -1))
                        .mapToLong(Long::parseLong)
                        .toArray())
                .toList();
    }

    private List<String> notes(String step) throws InterruptedException {
        return Calls.insist(stage.api()::consumers).consumers().stream()
                .map(ConsumerList.ConsumerView::name)
                .filter(name -> name.startsWith(prefix(step)))
                .toList();
    }

    private String prefix(String step) {
        return stage.index() + "." + step + ".";
    }
}
