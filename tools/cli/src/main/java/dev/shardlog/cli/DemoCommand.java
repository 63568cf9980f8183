package dev.shardlog.cli;

import dev.shardlog.bench.demo.Demo;
import dev.shardlog.cli.common.CliCommand;
import dev.shardlog.cli.load.DocumentFile;
import dev.shardlog.cli.load.ReadOptions;
import dev.shardlog.cli.load.RowSink;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import dev.shardlog.protocol.WriteRules;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "demo", description = "Move a live cluster's log to object storage and back, and check every write.")
final class DemoCommand extends CliCommand {
    private static final long MOST_CATALOG_BYTES = 200 << 20;
    private static final int REJECTIONS_SHOWN = 5;

    @Option(
            names = "--catalog",
            paramLabel = "FILE",
            description = "Products as JSON Lines, a JSON array or CSV, gzipped or not (default: made-up ones).")
    private @Nullable Path catalog;

    @Option(names = "--port", paramLabel = "PORT", description = "The cluster's first port (default: a free range).")
    private @Nullable Integer port;

    @Override
    protected void run(PrintWriter out) throws IOException, InterruptedException {
        Demo demo = catalog == null ? Demo.madeUp(out) : Demo.of(read(catalog), out);
        exitStatus = demo.run(port) ? 0 : 1;
    }

    private Map<String, byte[]> read(Path file) {
        Map<String, byte[]> products = new LinkedHashMap<>();
        new DocumentFile(file, ReadOptions.DEFAULT).read(new RowSink() {
            private long bytes;
            private int rejected;

            @Override
            public void document(long line, String id, byte[] json) {
                bytes += json.length;
                if (bytes > MOST_CATALOG_BYTES) {
                    throw Failure.invalid("the demo holds its catalog in memory, and " + file + " has more than "
                            + (MOST_CATALOG_BYTES >> 20) + " MiB; use 'shardlog up' and 'shardlog load'");
                }
                try {
                    WriteRules.check(List.of(Write.of(Op.UPSERT, "products", id, json)));
                    products.put(id, json);
                } catch (Failure refusal) {
                    rejected(line, refusal.getMessage());
                }
            }

            @Override
            public void rejected(long line, String reason) {
                if (++rejected <= REJECTIONS_SHOWN) {
                    warn("leaving out line " + line + ": " + reason);
                }
            }

            @Override
            public void note(String text) {
                warn(text);
            }
        });
        if (products.isEmpty()) {
            throw Failure.invalid(file + " holds no products");
        }
        return products;
    }
}
