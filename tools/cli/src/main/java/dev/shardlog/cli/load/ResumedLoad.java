package dev.shardlog.cli.load;

import static dev.shardlog.client.api.HttpApi.await;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.client.NamedProducer;
import dev.shardlog.client.ProducerOptions;
import dev.shardlog.client.ShardlogClient;
import dev.shardlog.client.api.Rejections;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One load under the name of a producer, which it leaves behind only if it is interrupted. */
final class ResumedLoad {
    private static final ProducerOptions TAKING = ProducerOptions.DEFAULT.withPatience(Loader.PATIENCE);

    /** How many tokens may each have an unfinished load of one file. */
    private static final int MOST_NAMES = 16;

    /** @param resumed how many of the documents an earlier run had loaded */
    record Result(Loader loader, Loader.Progress done, long resumed) {}

    private final ShardlogClient client;
    private final IndexMapping target;
    private final String index;
    private final String firstName;
    private final Loader.Listener listener;
    private final Runnable beforeSending;
    private @Nullable SkippedRows skipped;
    private long resumed;
    private String name;

    /**
     * The index must have been read for the last time, since a load into a deleted one of the same name has left nothing.
     *
     * @param beforeSending runs each time that it has taken the name, which ends any other run
     */
    ResumedLoad(
            ShardlogClient client,
            IndexMapping target,
            String index,
            Path file,
            Loader.Listener listener,
            Runnable beforeSending)
            throws IOException {
        this.client = client;
        this.target = target;
        this.index = index;
        this.listener = listener;
        this.beforeSending = beforeSending;
        this.firstName = "load-" + digest(file, index + "\n" + target.generation());
        this.name = firstName;
    }

    /** It changes with the file's content, and also when the same content is delivered anew. */
    static String digest(Path file, String purpose) throws IOException {
        MessageDigest content = Bytes.newSha256();
        try (InputStream in = new DigestInputStream(Files.newInputStream(file), content)) {
            in.transferTo(OutputStream.nullOutputStream());
        }
        String identity = String.join(
                "\n",
                purpose,
                file.toRealPath().toString(),
                Files.getLastModifiedTime(file).toString(),
                HexFormat.of().formatHex(content.digest()));
        return UUID.nameUUIDFromBytes(identity.getBytes(UTF_8)).toString();
    }

    Result run(Rows rows, boolean fromStart) {
        NamedProducer producer = take();
        boolean hasEarlierRun = producer.sequence() > 0 || producer.pending().isPresent();
        if (hasEarlierRun && (fromStart || target.generation().isEmpty())) {
            return startOver(rows);
        }
        if (!hasEarlierRun) {
            return load(producer, rows);
        }
        Rows reading;
        try {
            reading = EarlierRun.finish(producer, target, index, rows);
        } catch (Failure stopped) {
            if (!stopped.label().equals(EarlierRun.UNUSABLE)) {
                throw stopped;
            }
            listener.note(stopped.getMessage() + ", so the load starts over");
            return startOver(rows);
        }
        listener.note("going on where an interrupted load of this file stopped; --from-start loads it all again");
        return load(producer, reading);
    }

    private NamedProducer take() {
        NamedProducer producer = takeOwnName();
        beforeSending.run();
        return producer;
    }

    /** Another token's producer is closed to this one, which then loads the file under the next name. */
    private NamedProducer takeOwnName() {
        for (int next = 2; ; next++) {
            try {
                return takeName();
            } catch (Failure refused) {
                if (refused.kind() != Failure.Kind.DENIED || next > MOST_NAMES) {
                    throw refused;
                }
                name = firstName + "-" + next;
            }
        }
    }

    private NamedProducer takeName() {
        try {
            return await(client.takeProducer(name, TAKING));
        } catch (Failure refused) {
            if (refused.kind() != Failure.Kind.GONE) {
                throw refused;
            }
            target.deleteProducer(name);
            return await(client.takeProducer(name, TAKING));
        }
    }

    private Result startOver(Rows rows) {
        target.deleteProducer(name);
        return load(take(), rows);
    }

    private Result load(NamedProducer producer, Rows rows) {
        StallWatch stalls = new StallWatch(Loader.PATIENCE, System::nanoTime);
        ResumedAppend batches = ResumedAppend.to(producer, stalls);
        CheckedAppend checked = new CheckedAppend(client.http()::rejections);
        Loader loader = new Loader(
                writes -> batches.add(target.confine(writes))
                        .map(acks -> checked.check(acks).thenApply(target::requireNotReplaced))
                        .orElseGet(() -> judgeSkipped(writes)),
                stalls,
                index,
                rows,
                listener);
        Loader.Progress done;
        try {
            done = loader.run(batches::end);
        } catch (Failure stopped) {
            if (stopped.label().equals(IndexMapping.REPLACED)) {
                release();
            } else if (loader.hasSentAny()) {
                listener.note(
                        "the load stopped part of the way; running it again goes on from there, and doubles nothing");
            }
            throw stopped;
        }
        release();
        // Rows that an index took just before its deletion count as accepted.
        target.fields();
        return new Result(loader, done, resumed);
    }

    private void release() {
        try {
            target.deleteProducer(name);
        } catch (Failure away) {
            listener.note("the producer " + name + " is left, so loading this file again needs --from-start: "
                    + away.getMessage());
        }
    }

    private CompletableFuture<Rejections> judgeSkipped(List<Write> writes) {
        resumed += writes.size();
        skipped = skipped != null ? skipped : new SkippedRows(target);
        return CompletableFuture.completedFuture(skipped.judge(writes));
    }
}
