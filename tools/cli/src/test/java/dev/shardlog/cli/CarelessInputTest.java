package dev.shardlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.shardlog.client.api.ApiError;
import dev.shardlog.protocol.Op;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CarelessInputTest {
    @TempDir
    Path dir;

    @Test
    void aRowCannotSteerTheTerminalOrForgeALine() throws IOException {
        String name = "\\u001b[2J\\n\\u009b\\u202eé";
        assertThat(load("rows.jsonl", "{\"" + name + "\": 1, \"" + name + "\": 2}\n"))
                .contains("the field '\\u001b[2J\\u000a\\u009b\\u202eé' appears twice");
    }

    @Test
    void aTabCanBeTyped() throws IOException {
        assertThat(load("rows.csv", "id\tsize\na\t1\n", "--delimiter", "\\t"))
                .contains("{\"_id\":\"a\",\"id\":\"a\",\"size\":1}");
    }

    @Test
    void wrongOptionsAreNamed() throws IOException {
        assertThat(load("rows.csv", "id\na\n", "--header-line", "-1")).contains("counts from 1");
        assertThat(load("rows.csv", "id\na\n", "--delimiter", "::")).contains("takes one character");
        assertThat(load("rows.csv", "id\na\n", "--url", "127.0.0.1:9200")).contains("is not a URL such as");
    }

    @Test
    void anErrorQuotesLittleOfAHugeValue() {
        Failure refusal = catchThrowableOfType(Failure.class, () -> Op.labelled("😀".repeat(1_000_000)));
        assertThat(ApiError.of(refusal).error().reason())
                .hasSizeLessThan(5000)
                .startsWith("unknown op '😀")
                .contains("😀...😀")
                .endsWith("add_nested or delete");
    }

    private String load(String name, String content, String... options) throws IOException {
        Path file = Files.writeString(dir.resolve(name), content);
        StringWriter printed = new StringWriter();
        Shardlog.commandLine()
                .setOut(new PrintWriter(printed, true))
                .setErr(new PrintWriter(printed, true))
                .execute(Stream.concat(Stream.of("load", "items", file.toString(), "--dry-run"), Stream.of(options))
                        .toArray(String[]::new));
        return printed.toString();
    }
}
