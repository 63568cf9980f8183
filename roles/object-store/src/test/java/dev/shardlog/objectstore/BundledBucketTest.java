package dev.shardlog.objectstore;

import dev.shardlog.bucket.BucketConfig;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

class BundledBucketTest extends BucketContract {
    private RealStore store;

    @BeforeAll
    void start(@TempDir Path folder) throws Exception {
        store = new RealStore(folder, 3);
    }

    @AfterAll
    void stop() {
        store.close();
    }

    @Override
    BucketConfig config() {
        return store.config();
    }
}
