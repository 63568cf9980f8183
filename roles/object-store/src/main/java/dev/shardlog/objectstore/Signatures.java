package dev.shardlog.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.bucket.BucketConfig;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.security.MessageDigest;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.HttpSigner;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;

/** Checks a request's SigV4 signature, by having the SDK sign what the client says that it signed. */
final class Signatures {
    private static final Pattern AUTHORIZATION = Pattern.compile("AWS4-HMAC-SHA256 Credential=[^/]+/[0-9]{8}/"
            + "(?<region>[^/]+)/s3/aws4_request, ?SignedHeaders=(?<headers>[a-z0-9;-]+), ?Signature=[0-9a-f]{64}");
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);
    private static final DateTimeFormatter HTTP_DATE = DateTimeFormatter.ofPattern(
                    "EEE, dd MMM yyyy HH:mm:ss 'GMT'", Locale.US)
            .withZone(ZoneOffset.UTC);
    private static final Duration MAX_SKEW = Duration.ofMinutes(15);

    private final AwsV4HttpSigner signer = AwsV4HttpSigner.create();
    private final Supplier<List<BucketConfig.Keys>> keys;
    private final Clock clock;

    Signatures(Supplier<List<BucketConfig.Keys>> keys) {
        this(keys, Clock.systemUTC());
    }

    Signatures(Supplier<List<BucketConfig.Keys>> keys, Clock clock) {
        this.clock = clock;
        this.keys = keys;
    }

    /** Whether {@link #check} needs the body. */
    static boolean coverBody(HttpHeaders headers) {
        return !"UNSIGNED-PAYLOAD".equals(headers.get("x-amz-content-sha256"));
    }

    /** Refuses what is wrong on its face, and returns the parts of the signature. */
    static Matcher parse(HttpHeaders headers) {
        Matcher claim = AUTHORIZATION.matcher(headers.get("authorization", ""));
        if (!claim.matches()) {
            throw new Refusal(403, "AccessDenied", "the request needs a SigV4 Authorization header");
        }
        if (headers.get("x-amz-content-sha256", "").startsWith("STREAMING")) {
            throw Refusal.notImplemented("aws-chunked bodies; turn chunked encoding off");
        }
        return claim;
    }

    void check(SdkHttpMethod method, QueryStringDecoder uri, HttpHeaders headers, byte[] body) {
        Matcher claim = parse(headers);
        Instant signedAt = signingTime(headers);
        SdkHttpRequest.Builder request = SdkHttpRequest.builder()
                .protocol("https") // Which is not signed, and lets the SDK leave a body out.
                .host(headers.get("host", ""))
                .method(method)
                .encodedPath(uri.rawPath())
                .rawQueryParameters(uri.parameters());
        for (String name : claim.group("headers").split(";", -1)) {
            List<String> values = headers.getAll(name);
            if (!values.isEmpty()) {
                request.putHeader(name, values);
            }
        }
        for (BucketConfig.Keys tried : keys.get()) {
            AwsCredentialsIdentity identity = AwsCredentialsIdentity.create(tried.accessKey(), tried.secretKey());
            String expected = signer.sign(sign -> sign.identity(identity)
                            .request(request.build())
                            .payload(ContentStreamProvider.fromByteArrayUnsafe(body))
                            .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                            .putProperty(AwsV4HttpSigner.REGION_NAME, claim.group("region"))
                            .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                            .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false)
                            .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, coverBody(headers))
                            .putProperty(HttpSigner.SIGNING_CLOCK, Clock.fixed(signedAt, ZoneOffset.UTC)))
                    .request()
                    .firstMatchingHeader("Authorization")
                    .orElseThrow();
            if (MessageDigest.isEqual(withoutSpaces(expected), withoutSpaces(claim.group()))) {
                return;
            }
        }
        throw new Refusal(403, "SignatureDoesNotMatch", "the access key, the secret or the signature is wrong");
    }

    private static byte[] withoutSpaces(String authorization) {
        return authorization.replace(" ", "").getBytes(UTF_8);
    }

    private Instant signingTime(HttpHeaders headers) {
        try {
            Instant signedAt = TIME.parse(headers.get("x-amz-date", ""), Instant::from);
            Instant now = clock.instant();
            if (Duration.between(signedAt, now).abs().compareTo(MAX_SKEW) > 0) {
                // S3's clients sign by the Date of this refusal from then on, so neither side's clock has to be right.
                throw new Refusal(
                        403,
                        "RequestTimeTooSkewed",
                        "the request's time is over 15 minutes off",
                        Map.of("Date", HTTP_DATE.format(now)));
            }
            return signedAt;
        } catch (DateTimeParseException malformed) {
            throw new Refusal(403, "AccessDenied", "the request needs an x-amz-date header");
        }
    }
}
