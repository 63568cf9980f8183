package dev.shardlog.bucket;

import static java.util.Objects.requireNonNull;
import static software.amazon.awssdk.core.client.config.SdkAdvancedAsyncClientOption.FUTURE_COMPLETION_EXECUTOR;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.TrustManager;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.async.SdkAsyncHttpClient;
import software.amazon.awssdk.http.auth.aws.scheme.AwsV4AuthScheme;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.scheme.AuthScheme;
import software.amazon.awssdk.http.auth.spi.signer.AsyncSignRequest;
import software.amazon.awssdk.http.auth.spi.signer.AsyncSignedRequest;
import software.amazon.awssdk.http.auth.spi.signer.HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.SignRequest;
import software.amazon.awssdk.http.auth.spi.signer.SignedRequest;
import software.amazon.awssdk.http.nio.netty.NettyNioAsyncHttpClient;
import software.amazon.awssdk.http.nio.netty.ProxyConfiguration;
import software.amazon.awssdk.http.nio.netty.SdkEventLoopGroup;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.identity.spi.IdentityProvider;
import software.amazon.awssdk.identity.spi.IdentityProviders;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3AsyncClient;

/** The AWS SDK, set up for single attempts at bulk data: one client for each endpoint, on one connection pool. */
final class S3Clients implements AutoCloseable {
    private final SdkEventLoopGroup io = SdkEventLoopGroup.builder()
            .numberOfThreads(2)
            .threadFactory(new DefaultThreadFactory("s3-io", true))
            .build();
    private final SdkAsyncHttpClient http;
    private final AwsCredentialsProvider credentials;
    private final List<AddressStyle> clients;

    S3Clients(BucketConfig config, String root, int maxConnections, Duration timeout) {
        credentials = config.keys() == null
                ? new BackgroundCredentials(DefaultCredentialsProvider.builder().build(), Duration.ofSeconds(1))
                : () -> {
                    BucketConfig.Keys keys = requireNonNull(config.latest().keys());
                    return AwsBasicCredentials.create(keys.accessKey(), keys.secretKey());
                };

        http = NettyNioAsyncHttpClient.builder()
                .tlsTrustManagersProvider(
                        config.trust() == null ? null : () -> new TrustManager[] {new LatestTrust(config)})
                .proxyConfiguration(ProxyConfiguration.builder()
                        .useEnvironmentVariableValues(!config.isInternal())
                        .useSystemPropertyValues(!config.isInternal())
                        .build())
                .eventLoopGroup(io)
                .maxConcurrency(maxConnections)
                .connectionTimeout(Duration.ofSeconds(2))
                .readTimeout(Duration.ZERO) // None: each call has its own.
                .writeTimeout(Duration.ZERO)
                .build();
        clients = config.endpoints().stream()
                .map(endpoint -> new AddressStyle(
                        build(config, endpoint, true, timeout),
                        AddressStyle.isDomain(endpoint) && !config.isInternal()
                                ? build(config, endpoint, false, timeout)
                                : null,
                        config.name(),
                        root))
                .toList();
    }

    AddressStyle get(int endpoint) {
        return clients.get(endpoint);
    }

    private S3AsyncClient build(BucketConfig config, URI endpoint, boolean pathStyle, Duration timeout) {
        return S3AsyncClient.builder()
                .httpClient(http)
                .endpointOverride(endpoint)
                .region(Region.of(config.region()))
                .defaultsMode(
                        DefaultsMode.STANDARD) // Were the environment to choose "auto", it would probe the network.
                .credentialsProvider(credentials)
                .dualstackEnabled(false) // A profile may ask for these two, which the SDK refuses beside an endpoint.
                .fipsEnabled(false)
                .forcePathStyle(pathStyle)
                .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false).expectContinueEnabled(false))
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .addPlugin(LegacyMd5Plugin.create()) // Many stores refuse a delete without Content-MD5.
                .putAuthScheme(new HeadersOnly())
                .overrideConfiguration(
                        sdk -> sdk.retryStrategy(AwsRetryStrategy.doNotRetry()).apiCallTimeout(timeout))
                .asyncConfiguration(async -> async.advancedOption(FUTURE_COMPLETION_EXECUTOR, this::afterThisEvent))
                .build();
    }

    /**
     * Completes a call on the thread that read its answer, but only once the SDK is done with that answer. If a GET of an
     * absent key fails any sooner, the SDK takes that for a cancellation, and closes a connection that is back in the pool.
     */
    private void afterThisEvent(Runnable completion) {
        for (EventExecutor thread : io.eventLoopGroup()) {
            if (thread.inEventLoop()) {
                thread.execute(completion);
                return;
            }
        }
        completion.run();
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The threads are daemons, so nothing waits for their end.
    public void close() {
        clients.forEach(AddressStyle::close); // Each closes the credentials too.
        http.close();
        // A connection that closes on one thread tells its pool on the other, which must still take tasks.
        io.eventLoopGroup().shutdownGracefully(1, 2, TimeUnit.SECONDS);
    }

    /** SigV4 that leaves a PUT's body out of the signature. Its CRC32C is in a signed header, at far less cost. */
    private static final class HeadersOnly
            implements AuthScheme<AwsCredentialsIdentity>, HttpSigner<AwsCredentialsIdentity> {
        private final AwsV4HttpSigner standard = AwsV4HttpSigner.create();

        @Override
        public String schemeId() {
            return AwsV4AuthScheme.SCHEME_ID;
        }

        @Override
        public IdentityProvider<AwsCredentialsIdentity> identityProvider(IdentityProviders providers) {
            return providers.identityProvider(AwsCredentialsIdentity.class);
        }

        @Override
        public HttpSigner<AwsCredentialsIdentity> signer() {
            return this;
        }

        @Override
        public SignedRequest sign(SignRequest<? extends AwsCredentialsIdentity> request) {
            return standard.sign(request);
        }

        @Override
        public CompletableFuture<AsyncSignedRequest> signAsync(
                AsyncSignRequest<? extends AwsCredentialsIdentity> request) {
            if (request.request().method() != SdkHttpMethod.PUT) {
                return standard.signAsync(request);
            }
            return standard.signAsync(request.toBuilder()
                            .payload(null)
                            .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false)
                            .build())
                    .thenApply(signed -> signed.toBuilder()
                            .payload(request.payload().orElse(null))
                            .build());
        }
    }
}
