package dev.shardlog.objectstore;

import dev.shardlog.bucket.BucketConfig;
import dev.shardlog.testkit.Minio;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Holds the contract, and so the bundled store, to an independent server. */
@Tag("outside")
class MinioBucketTest extends BucketContract {
    private Minio minio;

    @BeforeAll
    @Timeout(120)
    void start(@TempDir Path folder) throws IOException {
        minio = new Minio(folder);
        try (Client first = new Client(config(), "start")) {
            first.insist(bucket -> bucket.put("ready", bytes(1)));
        }
    }

    @AfterAll
    void stop() {
        minio.close();
    }

    @Override
    BucketConfig config() {
        return minio.config();
    }
}
