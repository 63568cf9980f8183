package dev.shardlog.objectstore;

import dev.shardlog.host.FolderDisk;
import dev.shardlog.runtime.Bytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * {@code ManyObjects COUNT FOLDER...} gives the stopped processes of a three-copy store the same one-byte objects, with
 * keys like those of packs, so that a restart can be timed. The folders share the files by hard links.
 */
final class ManyObjects {
    private ManyObjects() {}

    public static void main(String[] args) throws IOException {
        Path first = Path.of(args[1]);
        FolderDisk disk = new FolderDisk(first);
        byte[] body = {1};
        IntStream.rangeClosed(1, Integer.parseInt(args[0])).parallel().forEach(number -> {
            String key = "0123456789abcdef/log/packs/%04d/%040d-%040d".formatted(number % 256, number, number - 1);
            String name = "%016x-%016x.object".formatted(number, number * 0x9E3779B97F4A7C15L);
            try {
                ObjectFile.write(
                        disk, name, List.of(new KeyVersion(key, number, 1, Bytes.crc32c(body, 0, 1), 0, 0)), body);
                for (int other = 2; other < args.length; other++) {
                    Files.createLink(Path.of(args[other], name), first.resolve(name));
                }
            } catch (IOException failed) {
                throw new UncheckedIOException(failed);
            }
        });
    }
}
