package dev.shardlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Runs commands on one cluster's folder, as an operator would type them. */
final class Terminal {
    record Outcome(int status, String printed) {}

    private final Path dir;
    private final StringBuilder everythingPrinted = new StringBuilder();

    Terminal(Path dir) {
        this.dir = dir;
    }

    Outcome run(String line) {
        StringWriter printed = new StringWriter();
        int status = Shardlog.commandLine()
                .setOut(new PrintWriter(printed, true))
                .setErr(new PrintWriter(printed, true))
                .execute(Stream.concat(Stream.of(line.split(" ")), Stream.of("--dir", dir.toString()))
                        .toArray(String[]::new));
        everythingPrinted.append(printed);
        return new Outcome(status, printed.toString());
    }

    String succeeds(String line) {
        Outcome outcome = run(line);
        assertThat(outcome.status()).as(outcome.printed()).isZero();
        return outcome.printed();
    }

    String fails(String line) {
        Outcome outcome = run(line);
        assertThat(outcome.status()).as(outcome.printed()).isNotZero();
        return outcome.printed();
    }

    String everythingPrinted() {
        return everythingPrinted.toString();
    }
}
