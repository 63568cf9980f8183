package dev.shardlog.cli.load;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.client.api.Rejections;
import dev.shardlog.documents.writes.Conditions;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.PlainLog;
import dev.shardlog.protocol.Write;
import dev.shardlog.protocol.WriteRules;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoaderTest {
    private static final int ROWS = 50_000;
    private static final List<Write> ONE_WRITE = List.of(Write.upsert("things", "a", "{}"));

    @TempDir
    Path folder;

    private final List<String> rejections = new ArrayList<>();
    private final List<String> notes = new ArrayList<>();

    private Loader loader(Stream<String> lines, Function<List<Write>, CompletableFuture<Rejections>> append)
            throws IOException {
        Path file = Files.write(folder.resolve("f.jsonl"), lines.toList());
        return new Loader(append, "things", new DocumentFile(file, ReadOptions.DEFAULT), new Loader.Listener() {
            @Override
            public void rejected(long line, String reason) {
                rejections.add(line + ": " + reason);
            }

            @Override
            public void note(String text) {
                notes.add(text);
            }

            @Override
            public void progress(Loader.Progress progress) {}
        });
    }

    private static Stream<String> manyRows() {
        return IntStream.range(0, ROWS).mapToObj(n -> "{\"id\":" + n + ",\"a\":\"" + "x".repeat(1000) + "\"}");
    }

    private List<Write> writesOf(String... lines) throws IOException {
        List<Write> sent = new ArrayList<>();
        loader(Stream.of(lines).map(line -> line.replace('\'', '"')), writes -> {
                    sent.addAll(writes);
                    return completedFuture(Rejections.NONE);
                })
                .run();
        return sent;
    }

    @Test
    void aCreateReplacesNoDocumentAndAnIdKeepsItsSpelling() throws IOException {
        List<Write> sent =
                writesOf("{'create':{'_id':1.10}}", "{'a':1}", "{'index':{'_id':1.1,'version':null}}", "{'a':2}");

        assertThat(sent).extracting(Write::id).containsExactly("1.10", "1.1");
        assertThat(sent)
                .extracting(Conditions::of)
                .containsExactly(new Conditions(Conditions.Check.ABSENT, 0, 0, 0), null);
    }

    @Test
    void rowsThatOnlyTheirRoutingOrTypeTellsApartDoNotReplaceEachOther() throws IOException {
        List<Write> sent = writesOf(
                "{'index':{'_id':'a','_type':'lamp','routing':'east'}}", "{'n':1}",
                "{'index':{'_id':'a','routing':'west'}}", "{'n':2}",
                "{'index':{'_id':'a','routing':'east'}}", "{'n':3}",
                "{'index':{'_id':'a','_type':'desk','routing':'east'}}", "{'n':4}");

        assertThat(sent).hasSize(2);
        assertThat(rejections)
                .satisfiesExactly(
                        first -> assertThat(first).startsWith("4:").contains("routing"),
                        second -> assertThat(second).startsWith("8:").contains("type 'desk'"));
    }

    @Test
    void namesTheLineOfARowThatTheIndexRefuses() throws IOException {
        Loader.Progress done = loader(
                        Stream.of("{\"id\":1}", "", "{", "{\"id\":2}"),
                        writes -> completedFuture(
                                new Rejections(List.of(new Rejections.Rejection(1, "it does not fit")), 0)))
                .run();

        assertThat(rejections).endsWith("4: it does not fit");
        assertThat(done).isEqualTo(new Loader.Progress(1, 2, 1));
    }

    @Test
    void saysThatRowsReplacedOthers() throws IOException {
        loader(Stream.of("{\"id\":7}", "{\"id\":8}", "{\"id\":7}"), writes -> completedFuture(Rejections.NONE))
                .run();

        assertThat(notes).singleElement().asString().contains("at least 1 of", "line 3 has the id of line 1, '7'");
    }

    @Test
    void saysThatRowsReplacedOthersThatWereFarAway() throws IOException {
        Stream<String> twice = IntStream.range(0, 2 * ROWS).mapToObj(n -> "{\"id\":" + n % ROWS + "}");
        loader(twice, writes -> completedFuture(Rejections.NONE)).run();

        assertThat(notes).singleElement().asString().contains("at least 50000 of", "line 50001 has the id of line 1,");
    }

    @Test
    void saysWhenItHasNoRoomToCompareAllIds() {
        RepeatedIds ids = new RepeatedIds(1 << 16);
        IntStream.rangeClosed(1, 10_000).forEach(line -> ids.observe("id-" + line, line));

        assertThat(ids.notes()).singleElement().asString().contains("only within runs of 3073");
    }

    @Test
    void keepsTheOrderAndBoundsWhatIsUnacknowledged() throws IOException {
        List<String> ids = new ArrayList<>();
        AtomicLong unacknowledged = new AtomicLong();
        AtomicLong most = new AtomicLong();
        Loader.Progress done = loader(manyRows(), writes -> {
                    writes.forEach(write -> ids.add(write.id()));
                    long bytes = writes.stream()
                            .mapToLong(write -> write.doc().length)
                            .sum();
                    most.accumulateAndGet(unacknowledged.addAndGet(bytes), Math::max);
                    // The slowest log there can be: it answers only once the loader waits for it.
                    return new CompletableFuture<Rejections>() {
                        @Override
                        public Rejections get(long timeout, TimeUnit unit) {
                            unacknowledged.addAndGet(-bytes);
                            return Rejections.NONE;
                        }
                    };
                })
                .run();
        assertThat(done).isEqualTo(new Loader.Progress(ROWS, 0, 1));
        assertThat(ids)
                .isEqualTo(IntStream.range(0, ROWS).mapToObj(String::valueOf).toList());
        assertThat(unacknowledged).hasValue(0);
        assertThat(most).hasValueBetween(8 << 20, 32 << 20);
    }

    @Test
    void aRowThatTheLogWouldRefuseDoesNotSinkItsBatch() throws IOException {
        Stream<String> lines = Stream.of("{\"id\":1}", "{\"id\":\"" + "x".repeat(513) + "\"}", "{\"id\":3}");
        Loader.Progress done = loader(lines, writes -> {
                    WriteRules.check(writes);
                    return completedFuture(Rejections.NONE);
                })
                .run();
        assertThat(done).isEqualTo(new Loader.Progress(2, 1, 1));
        assertThat(rejections).containsExactly("2: an id must have 1 to 512 bytes, not 513");
    }

    private static Function<List<Write>, CompletableFuture<Rejections>> asking(
            Function<List<Ack>, CompletableFuture<Rejections>> ask, Duration patience) {
        CheckedAppend checked = new CheckedAppend(ask, patience);
        return writes -> checked.check(completedFuture(Collections.nCopies(writes.size(), new Ack(0, 0, 0))));
    }

    @Test
    void silentIndexersAreWaitedForOnceAndDoNotStopTheLoad() throws IOException {
        List<CompletableFuture<Rejections>> asked = new CopyOnWriteArrayList<>();
        var append = asking(
                acks -> {
                    asked.add(new CompletableFuture<>());
                    return asked.getLast();
                },
                Duration.ZERO);
        assertThat(append.apply(ONE_WRITE).join().unknown()).isOne();
        Loader loader = loader(manyRows(), append);
        assertThat(loader.run()).isEqualTo(new Loader.Progress(ROWS, 0, 1));
        assertThatThrownBy(() -> LoadCommand.checkAllWereJudged(loader))
                .hasMessageStartingWith(ROWS + " documents are durable");
        assertThat(asked).hasSize(2);

        asked.getLast().complete(Rejections.NONE);
        append.apply(ONE_WRITE).join();
        assertThat(asked).as("the questions, once the indexers are back").hasSize(3);
    }

    @Test
    void aBrokenConnectionLeavesNoRowUnchecked() {
        AtomicLong asked = new AtomicLong();
        Rejections found = new Rejections(List.of(new Rejections.Rejection(0, "it does not fit")), 0);
        var append = asking(
                acks -> asked.incrementAndGet() == 1 ? failedFuture(Failure.unknown("reset")) : completedFuture(found),
                Duration.ofMinutes(1));
        assertThat(append.apply(ONE_WRITE).join()).isEqualTo(found);
    }

    @Test
    void onlyAPlainLogsRefusalMeansThatEveryRowFits() {
        var refused = asking(acks -> failedFuture(Failure.invalid("HTTP status 400")), Duration.ofMinutes(1));
        assertThat(refused.apply(ONE_WRITE).join().unknown()).isOne();
        var plain = asking(acks -> failedFuture(PlainLog.refusal()), Duration.ofMinutes(1));
        assertThat(plain.apply(ONE_WRITE).join()).isEqualTo(Rejections.NONE);
    }

    @Test
    void aCorrectedFileOfTheSameSizeAndDateIsAnother(@TempDir Path dir) throws IOException {
        Path file = Files.writeString(dir.resolve("night.jsonl"), "{\"price\": 19}");
        FileTime date = Files.getLastModifiedTime(file);
        String first = ResumedLoad.digest(file, "shop");
        assertThat(ResumedLoad.digest(file, "shop")).isEqualTo(first);
        Files.setLastModifiedTime(Files.writeString(file, "{\"price\": 29}"), date);
        assertThat(ResumedLoad.digest(file, "shop")).isNotEqualTo(first);
    }

    @Test
    void aFailedAppendStopsTheLoad() throws IOException {
        Loader loader = loader(manyRows(), writes -> failedFuture(Failure.unknown("the producer gave up")));
        assertThatThrownBy(loader::run).isInstanceOf(Failure.class).hasMessage("the producer gave up");
        assertThat(loader.hasSentAny()).isTrue();
    }
}
