package dev.shardlog.node.config;

import static dev.shardlog.node.config.YamlFiles.check;

import dev.shardlog.bucket.BucketConfig;
import dev.shardlog.node.config.NodeConfig.BucketPlace;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.type.TypeReference;

/**
 * A bucket that takes the bundled store's place, as {@code up} and {@code init} are told of it.
 *
 * @param ca the authority of its certificate, as a full path on every node; null if the JDK trusts it
 * @param lifecycleChecked see {@link BucketPlace}
 * @param keys null to find credentials the usual AWS ways
 */
public record OutsideBucket(
        List<URI> endpoints,
        String region,
        String name,
        @Nullable String ca,
        @Nullable Boolean lifecycleChecked,
        BucketConfig.@Nullable Keys keys) {
    public OutsideBucket {
        check(ca == null || Path.of(ca).isAbsolute(), "ca", "must be a full path");
    }

    public static OutsideBucket read(Path file) {
        return YamlFiles.read(file, OutsideBucket.class);
    }

    /** Reads the same from JSON or YAML, in which no variable is replaced. */
    public static OutsideBucket parse(byte[] text) {
        return YamlFiles.parse(text, OutsideBucket.class);
    }

    /** The form for {@link #parse}, as JSON's values. */
    public Map<String, Object> byKey() {
        return YamlFiles.YAML.convertValue(this, new TypeReference<Map<String, Object>>() {});
    }

    public BucketConfig config() {
        return place().with(keys, Path.of(""));
    }

    /** Whether a node's files name this bucket, with these keys. */
    public boolean is(BucketPlace named, BucketConfig.@Nullable Keys namedKeys) {
        return place().equals(named) && Objects.equals(keys, namedKeys);
    }

    public BucketPlace place() {
        return new BucketPlace(endpoints, region, name, ca, lifecycleChecked);
    }
}
