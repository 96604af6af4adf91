package io.twofold.s3;

import com.google.common.io.ByteStreams;
import io.twofold.objectstore.ObjectStore;
import io.twofold.objectstore.StoreUrl;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import javax.xml.stream.XMLStreamException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/** An object store under a prefix of an S3 bucket. */
public final class S3ObjectStore implements ObjectStore {
  private static final int PRECONDITION_FAILED = 412;
  private static final int MAX_KEYS_PER_DELETION = 1_000;
  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(10);

  /** A blocked socket write has no timeout, so an upload fails below this rate. */
  private static final int MIN_UPLOAD_BYTES_PER_SECOND = 256 << 10;

  private record Connection(S3Access access, S3Client client) {}

  private final StoreUrl.S3 url;
  private final S3Access.Source accessSource;
  private Connection connection;

  public S3ObjectStore(StoreUrl.S3 url, S3Access.Source accessSource) throws IOException {
    this.url = url;
    this.accessSource = accessSource;
    this.connection = createConnection(accessSource.readAccess());
  }

  @Override
  public void putObject(String name, long byteCount, ObjectStore.Content content)
      throws IOException {
    List<InputStream> streams = new ArrayList<>();
    RequestBody body =
        RequestBody.fromContentProvider(
            () -> openContent(content, byteCount, streams), byteCount, "application/octet-stream");
    PutObjectRequest request = createPutRequest(name, byteCount, content).build();
    try {
      callService("write", name, client -> client.putObject(request, body));
    } finally {
      for (InputStream stream : streams) {
        stream.close();
      }
    }
  }

  @Override
  public boolean putObjectIfAbsent(String name, byte[] bytes) throws IOException {
    PutObjectRequest request =
        createPutRequest(name, bytes.length, () -> new ByteArrayInputStream(bytes))
            .ifNoneMatch("*")
            .build();
    return callService(
        "write",
        name,
        client -> {
          try {
            client.putObject(request, RequestBody.fromBytes(bytes));
            return true;
          } catch (S3Exception e) {
            if (e.statusCode() == PRECONDITION_FAILED) {
              return false;
            }
            throw e;
          }
        });
  }

  @Override
  public InputStream openObject(String name) throws IOException {
    return openDownload(name, offset -> offset == 0 ? null : "bytes=" + offset + "-");
  }

  @Override
  public byte[] readRange(String name, long offset, int length) throws IOException {
    long endOffset = offset + length;
    try (InputStream input =
        openDownload(name, readCount -> "bytes=" + (offset + readCount) + "-" + (endOffset - 1))) {
      byte[] bytes = new byte[length];
      if (input.readNBytes(bytes, 0, length) < length) {
        throw new EOFException("%s/%s ends before offset %d".formatted(url, name, endOffset));
      }
      return bytes;
    }
  }

  /** {@code rangeHeaders} gets the number of bytes that the download has already returned. */
  private InputStream openDownload(String name, LongFunction<@Nullable String> rangeHeaders)
      throws IOException {
    return new ResumingDownload(
        url + "/" + name,
        readCount ->
            callService(
                "read",
                name,
                client ->
                    client.getObject(
                        request ->
                            request
                                .bucket(url.bucket())
                                .key(url.prefix() + name)
                                .range(rangeHeaders.apply(readCount)))));
  }

  @Override
  public boolean hasObject(String name) throws IOException {
    try {
      callService(
          "read",
          name,
          client ->
              client.headObject(request -> request.bucket(url.bucket()).key(url.prefix() + name)));
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  @Override
  public List<String> listChildren(String directory) throws IOException {
    String prefix = url.prefix() + directory + "/";
    return callService(
        "list",
        directory,
        client ->
            client
                .listObjectsV2Paginator(
                    request -> request.bucket(url.bucket()).prefix(prefix).delimiter("/"))
                .stream()
                .flatMap(
                    page ->
                        Stream.concat(
                            page.contents().stream().map(S3Object::key),
                            page.commonPrefixes().stream().map(CommonPrefix::prefix)))
                .map(key -> key.substring(prefix.length()).replace("/", ""))
                .filter(child -> !child.isEmpty())
                .sorted()
                .toList());
  }

  @Override
  public void deleteObjects(List<String> names) throws IOException {
    for (List<String> batch :
        names.stream().gather(Gatherers.windowFixed(MAX_KEYS_PER_DELETION)).toList()) {
      List<ObjectIdentifier> objects =
          batch.stream()
              .map(name -> ObjectIdentifier.builder().key(url.prefix() + name).build())
              .toList();
      List<S3Error> errors =
          callService(
              "delete",
              batch.getFirst(),
              client ->
                  client
                      .deleteObjects(
                          request ->
                              request
                                  .bucket(url.bucket())
                                  .delete(deletion -> deletion.objects(objects).quiet(true)))
                      .errors());
      if (!errors.isEmpty()) {
        throw new IOException(
            "cannot delete s3://%s/%s: %s"
                .formatted(url.bucket(), errors.getFirst().key(), errors.getFirst().code()));
      }
    }
  }

  @Override
  public synchronized void close() {
    connection.client.close();
  }

  /** A bucket with an Object Lock retention refuses an upload without {@code Content-MD5}. */
  private PutObjectRequest.Builder createPutRequest(
      String name, long byteCount, ObjectStore.Content content) throws IOException {
    String digest;
    try (InputStream input = content.openStream()) {
      digest = Md5Utils.md5AsBase64(ByteStreams.limit(input, byteCount));
    }
    Duration timeout = SOCKET_TIMEOUT.plusSeconds(byteCount / MIN_UPLOAD_BYTES_PER_SECOND);
    return PutObjectRequest.builder()
        .bucket(url.bucket())
        .key(url.prefix() + name)
        .contentMD5(digest)
        .overrideConfiguration(override -> override.apiCallAttemptTimeout(timeout));
  }

  /** Reports only the code of a service's error, since its message may quote the request's keys. */
  private <T> T callService(String action, String name, Function<S3Client, T> call)
      throws IOException {
    Connection current = getConnection(accessSource.readAccess());
    String cause;
    try {
      return call.apply(current.client);
    } catch (NoSuchKeyException _) {
      throw new NoSuchFileException(url + "/" + name);
    } catch (S3Exception e) {
      cause = "HTTP %d %s".formatted(e.statusCode(), e.awsErrorDetails().errorCode());
    } catch (SdkException | UncheckedIOException | IllegalStateException e) {
      // A client that was closed for new keys throws IllegalStateException.
      cause = e.getMessage();
    }
    throw new IOException(
        "cannot %s %s/%s at %s: %s".formatted(action, url, name, current.access, cause));
  }

  private synchronized Connection getConnection(S3Access access) {
    if (!access.equals(connection.access)) {
      connection.client.close();
      connection = createConnection(access);
    }
    return connection;
  }

  private static Connection createConnection(S3Access access) {
    return new Connection(access, createClient(access));
  }

  /** Sets everything that the SDK would otherwise look up in profiles or in instance metadata. */
  static S3Client createClient(S3Access access) {
    return S3Client.builder()
        .endpointOverride(access.endpoint())
        .region(Region.of(access.region()))
        .credentialsProvider(
            StaticCredentialsProvider.create(
                access.sessionToken() == null
                    ? AwsBasicCredentials.create(access.accessKeyId(), access.secretAccessKey())
                    : AwsSessionCredentials.create(
                        access.accessKeyId(), access.secretAccessKey(), access.sessionToken())))
        .defaultsMode(DefaultsMode.STANDARD)
        .overrideConfiguration(
            override ->
                override
                    .defaultProfileFile(ProfileFile.aggregator().build())
                    // The SDK takes a listing whose connection is cut for malformed XML.
                    .retryStrategy(
                        retries ->
                            retries.retryOnExceptionOrCauseInstanceOf(XMLStreamException.class)))
        .dualstackEnabled(false)
        .fipsEnabled(false)
        .httpClientBuilder(
            Apache5HttpClient.builder().socketTimeout(SOCKET_TIMEOUT).expectContinueEnabled(false))
        // Other services lack virtual hosts and the newer checksums. Each object has its own.
        .forcePathStyle(true)
        .serviceConfiguration(service -> service.chunkedEncodingEnabled(false))
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
        .addPlugin(LegacyMd5Plugin.create())
        .build();
  }

  private static InputStream openContent(
      ObjectStore.Content content, long byteCount, List<InputStream> streams) {
    try {
      streams.add(content.openStream());
      return ByteStreams.limit(streams.getLast(), byteCount);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
