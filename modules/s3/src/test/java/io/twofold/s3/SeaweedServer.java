package io.twofold.s3;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.twofold.runtime.process.Ports;
import io.twofold.runtime.process.Waiting;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;

/** A SeaweedFS server on loopback, with an S3 gateway and one bucket. */
public final class SeaweedServer implements AutoCloseable {
  public static final String BUCKET = "archive";

  private final Process process;
  private final S3Access access;

  /** Starts the server. Skips the test if the PATH has no {@code weed}. */
  public SeaweedServer(Path directory) throws IOException {
    assumeTrue(
        Stream.of(System.getenv("PATH").split(":", -1))
            .anyMatch(entry -> Files.isExecutable(Path.of(entry, "weed"))),
        "SeaweedFS is not installed");
    int port =
        Objects.requireNonNullElseGet(
            Integer.getInteger("seaweed.port"), Ports::findRandomFreeRange);
    access =
        new S3Access(
            URI.create("http://127.0.0.1:" + port),
            "us-east-1",
            "test-key-id",
            "test-secret-key",
            null);
    Files.createDirectories(directory);
    Path identities =
        Files.writeString(
            directory.resolve("s3.json"),
            """
      {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
        "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
      """
                .formatted(access.accessKeyId(), access.secretAccessKey()));
    List<String> command =
        new ArrayList<>(
            List.of(
                "weed",
                "-logtostderr",
                "server",
                "-dir=" + directory,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=256",
                "-volume.max=32",
                "-volume.minFreeSpace=0",
                "-s3",
                "-s3.config=" + identities,
                "-s3.port.iceberg=0",
                "-filer.localSocket=filer.sock",
                "-s3.localSocket=s3.sock"));
    for (String service : List.of("s3", "master", "volume", "filer")) {
      command.add("-%s.port=%d".formatted(service, port++));
      command.add("-%s.port.grpc=%d".formatted(service, port++));
    }
    Path log = directory.resolve("weed.log");
    process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try (S3Client client = S3ObjectStore.createClient(access)) {
      // The first write creates a volume, and the second then waits for the master's warm-up.
      Runnable write =
          () ->
              client.putObject(
                  request -> request.bucket(BUCKET).key("probe"), RequestBody.fromString("probe"));
      if (!repeatUntilSuccess(() -> client.createBucket(request -> request.bucket(BUCKET)))
          || !repeatUntilSuccess(write)
          || !repeatUntilSuccess(write)) {
        close();
        throw new IOException("SeaweedFS did not start: " + Files.readString(log));
      }
    }
  }

  public S3Access getAccess() {
    return access;
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private static boolean repeatUntilSuccess(Runnable call) {
    return Waiting.waitUntil(
        Duration.ofMinutes(1),
        () -> {
          try {
            call.run();
            return true;
          } catch (SdkException _) {
            return false;
          }
        });
  }
}
