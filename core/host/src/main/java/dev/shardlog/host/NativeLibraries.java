package dev.shardlog.host;

import com.github.luben.zstd.util.Native;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Zstd and Netty unpack their native code into the temporary folder, which a hardened host mounts {@code noexec} or read-only. */
public final class NativeLibraries {
    private static final String ZSTD_FOLDER = "ZstdTempFolder";
    private static final String NETTY_FOLDER = "io.netty.native.workdir";

    private NativeLibraries() {}

    /**
     * If no code can run from the temporary folder, has the libraries use the first of these that allows it. Call it before either is
     * used. They delete their files once loaded.
     *
     * @return false if no folder does
     */
    public static boolean chooseFolder(List<Path> others) {
        if (allowsCode(Path.of(folder()))) {
            return true;
        }
        Optional<Path> chosen =
                others.stream().filter(NativeLibraries::allowsCode).findFirst();
        chosen.map(folder -> folder.toAbsolutePath().toString()).ifPresent(folder -> {
            System.setProperty(ZSTD_FOLDER, folder);
            System.getProperties().putIfAbsent(NETTY_FOLDER, folder);
        });
        return chosen.isPresent();
    }

    private static String folder() {
        return System.getProperty(ZSTD_FOLDER, System.getProperty("java.io.tmpdir"));
    }

    private static boolean allowsCode(Path folder) {
        Path probe = folder.resolve("shardlog-" + ProcessHandle.current().pid() + "-" + System.nanoTime());
        try {
            Files.createFile(probe);
            try {
                return probe.toFile().setExecutable(true) && Files.isExecutable(probe);
            } finally {
                Files.delete(probe);
            }
        } catch (IOException unwritable) {
            return false;
        }
    }

    /** Throws a {@link Failure} if the folder is what stops it, since the library's own message blames the platform. */
    public static void loadZstd() {
        try {
            Native.load();
        } catch (UnsatisfiedLinkError | ExceptionInInitializerError failed) {
            if (allowsCode(Path.of(folder()))) {
                throw failed;
            }
            throw Failure.invalid("zstd cannot run from the temporary folder " + folder()
                    + ", which is missing, read-only or mounted noexec; name another with -Djava.io.tmpdir");
        }
    }
}
