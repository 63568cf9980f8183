package dev.shardlog.node.config;

import static dev.shardlog.node.config.YamlFiles.check;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import dev.shardlog.bucket.BucketConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The contents of a node's secrets file. They are the same on every node of a cluster. */
public record Secrets(
        @JsonPropertyDescription("What nodes prove to each other. Never give it to a client.")
        String secret,

        @JsonPropertyDescription("What clients prove, and send as their bearer token.")
        String token,

        @JsonPropertyDescription("The bucket's keys. Without them, credentials are found the usual AWS ways.")
        BucketConfig.@Nullable Keys bucket,

        @JsonPropertyDescription("A second set, which is accepted from others while the secrets are being changed.")
        @Nullable
        Secrets also) {
    private static final int MIN_LENGTH = 16;
    private static final int MAX_LENGTH = 256;
    private static final int RANDOM_BYTES = 24;

    public Secrets {
        String rule = "needs " + MIN_LENGTH + " to " + MAX_LENGTH + " printable ASCII characters, and no spaces";
        check(secret.matches("\\p{Graph}{" + MIN_LENGTH + "," + MAX_LENGTH + "}"), "secret", rule);
        check(token.matches("\\p{Graph}{" + MIN_LENGTH + "," + MAX_LENGTH + "}"), "token", rule);
        check(also == null || also.also() == null, "also", "cannot hold a third set");
        check(
                also == null
                        || (!also.token().equals(secret)
                                && !List.of(token, also.token()).contains(also.secret())),
                "also",
                "must not make a token of a secret");
    }

    Secrets withBucket(BucketConfig.@Nullable Keys keys) {
        return new Secrets(secret, token, keys, also);
    }

    /** What the bundled store takes. */
    public List<BucketConfig.Keys> acceptedBucketKeys() {
        return Stream.concat(Stream.ofNullable(bucket), Stream.ofNullable(also == null ? null : also.bucket()))
                .toList();
    }

    /** Refuses a file that is not {@linkplain PrivateFiles#require private}. */
    public static Secrets read(Path file) throws IOException {
        Secrets secrets = YamlFiles.read(file, Secrets.class);
        PrivateFiles.require(file);
        return secrets;
    }

    static Secrets generate(@Nullable OutsideBucket outside) {
        return new Secrets(
                random(RANDOM_BYTES),
                random(RANDOM_BYTES),
                outside == null ? new BucketConfig.Keys(BucketConfig.BUNDLED, random(RANDOM_BYTES)) : outside.keys(),
                null);
    }

    static String random(int bytes) {
        byte[] drawn = new byte[bytes];
        new SecureRandom().nextBytes(drawn);
        return HexFormat.of().formatHex(drawn);
    }

    @Override
    public String toString() {
        return "secrets";
    }
}
