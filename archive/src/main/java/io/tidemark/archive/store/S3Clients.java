package io.tidemark.archive.store;

import java.net.URI;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** Creates one S3 client at its first use, which takes about a second and so must not be on an event loop. */
final class S3Clients implements AutoCloseable {
  private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);

  private final S3Options options;
  private @Nullable S3Client client;

  S3Clients(S3Options options) {
    this.options = options;
  }

  synchronized S3Client getClient() {
    if (client == null) {
      client = createClient();
    }
    return client;
  }

  @Override
  public synchronized void close() {
    if (client != null) {
      client.close();
    }
  }

  private S3Client createClient() {
    // The JDK keeps 5 idle connections per host by default, so most parallel calls would begin with a TLS handshake.
    System.getProperties().putIfAbsent("http.maxConnections", Integer.toString(CallPool.THREAD_COUNT));
    S3ClientBuilder builder = S3Client.builder()
        .httpClientBuilder(
            UrlConnectionHttpClient.builder().connectionTimeout(CONNECTION_TIMEOUT).socketTimeout(SOCKET_TIMEOUT))
        .overrideConfiguration(configuration -> configuration.apiCallTimeout(CALL_TIMEOUT))
        // Many compatible stores lack the newer checksums. Uploads carry Content-MD5, and reads have CRCs of their own.
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
    if (!options.endpoint().isEmpty()) {
      builder.endpointOverride(URI.create(options.endpoint())).forcePathStyle(true)
          // The default chain would end at the metadata service of EC2, which a compatible store does not imply.
          .region(new AwsRegionProviderChain(new SystemSettingsRegionProvider(), new AwsProfileRegionProvider(),
              () -> Region.US_EAST_1).getRegion());
    }
    if (!options.region().isEmpty()) {
      builder.region(Region.of(options.region()));
    }
    if (!options.accessKeyId().isEmpty()) {
      builder.credentialsProvider(
          StaticCredentialsProvider
              .create(AwsBasicCredentials.create(options.accessKeyId(), options.secretAccessKey())));
    }
    return builder.build();
  }
}
