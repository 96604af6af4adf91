package io.twofold.cli;

import static io.twofold.cli.CommandRun.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.client.TwofoldClient;
import io.twofold.model.ColdStatus;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.objectstore.ObjectStore;
import io.twofold.objectstore.StoreUrl;
import io.twofold.runtime.process.Waiting;
import io.twofold.s3.RangeFaultProxy;
import io.twofold.s3.S3Access;
import io.twofold.s3.S3ObjectStore;
import io.twofold.s3.SeaweedServer;
import io.twofold.storage.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The cold tier of a real node, through the commands, HTTP and the Java client. */
class ColdCommandsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir Path directory;

  @Test
  void documentsMoveToADirectoryAndBack() throws Exception {
    Path location = directory.resolve("cold");
    try (SingleNodeCluster cluster = new SingleNodeCluster(directory)) {
      String address = cluster.getGrpcAddress();
      // The larger document is stored in pieces.
      String largeTrip = "[" + "1234567,".repeat(500_000) + "1]";
      putTrip(cluster, "small", "[1]");
      putTrip(cluster, "large", largeTrip);
      assertThat(cluster.get("/v1/cold").json().get("state").asText()).isEqualTo("off");

      run("cold", "start", "--to", location, "--connect", address).assertSuccess();
      run("cold", "start", "--to", location, "--connect", address).assertSuccess();
      run("collection", "set-tiering", "trips", "--after", "1s", "--connect", address)
          .assertSuccess();
      awaitColdCount(cluster, 2);

      assertThat(run("cold", "status", "--connect", address, "--json").assertSuccess())
          .contains(
              "\"cold_documents\":2",
              "\"cold_bytes\":",
              "\"erased_until\":",
              "\"after\":\"1s\",\"cold_documents\":2,\"cold_bytes\":");
      assertThat(cluster.get("/v1/cold").json().at("/collections/0").fieldNames())
          .toIterable()
          .containsExactly("name", "after", "cold_documents", "cold_bytes");
      assertThat(readTrip(cluster, "large").results())
          .containsExactly(new Result.Document(largeTrip));
      Operation append = new Operation.DocumentAppend("trips", "small", "", "2", false);
      assertThat(cluster.client.transact("correction", append).isCommitted()).isTrue();
      assertThat(cluster.post("/v1/collections/trips/tiering", "{'after': 'none'}").statusCode())
          .isEqualTo(200);
      awaitColdCount(cluster, 0);
      Directories.deleteRecursively(location);
      assertThat(readTrip(cluster, "small").results())
          .containsExactly(new Result.Document("[1,2]"));
      assertThat(readTrip(cluster, "large").results())
          .containsExactly(new Result.Document(largeTrip));
      assertThat(run("cold", "status", "--connect", address).exitStatus()).isOne();
    }
  }

  @Test
  void badInputIsRefusedWithItsCause() throws Exception {
    try (SingleNodeCluster cluster = new SingleNodeCluster(directory)) {
      String address = cluster.getGrpcAddress();
      Path file = Files.createFile(directory.resolve("file"));

      run("collection", "set-tiering", "trips", "--after", "7d", "--connect", address)
          .assertFailure("cold start");
      run("cold", "start", "--connect", address).assertFailure("--to");
      run("cold", "start", "--to", file, "--connect", address)
          .assertFailure("cannot start the cold tier");
      assertThat(cluster.post("/v1/cold/start", "{'url': 'ftp://a/b'}").text())
          .contains("absolute path");
      run("cold", "start", "--to", directory.resolve("a"), "--connect", address).assertSuccess();
      run("cold", "start", "--to", directory.resolve("b"), "--connect", address)
          .assertFailure("never changes");
      run("collection", "set-tiering", "trips", "--after", "soon", "--connect", address)
          .assertFailure("such as 7d");
      run("collection", "set-tiering", "absent", "--after", "7d", "--connect", address)
          .assertFailure("unknown collection");
      run("cluster", "set", "cold_deletion_delay=0s", "--connect", address)
          .assertFailure("cold_deletion_delay");
      run("cold", "unpin", "../segments", "--yes", "--connect", address)
          .assertFailure("foreign_pins");

      assertThat(Waiting.waitUntil(TIMEOUT, () -> getStatus(cluster).lowestPin() != null)).isTrue();
      String ownPin = getStatus(cluster).lowestPin();
      run("cold", "unpin", ownPin, "--connect", address).assertFailure("--yes");
      run("cold", "unpin", ownPin, "--yes", "--connect", address).assertFailure("own");
    }
  }

  /** Runs against the server that the tests of the archive share, since that is slow to start. */
  static void checkFaultsOfABucket(
      SingleNodeCluster cluster, RangeFaultProxy proxy, S3Access server) throws IOException {
    String url = "s3://" + SeaweedServer.BUCKET + "/cold";
    List<RangeFaultProxy.Fault> faults = List.of(RangeFaultProxy.Fault.values());
    faults.forEach(fault -> putTrip(cluster, fault.name(), "[1]"));
    putTrip(cluster, "missing", "[1]");
    run("cold", "start", "--to", url, "--connect", cluster.getGrpcAddress()).assertSuccess();
    cluster.client.getColdTier().setTiering("trips", "1s", null).join();
    awaitColdCount(cluster, faults.size() + 1);
    cluster.client.getColdTier().setTiering("trips", "1d", null).join();

    for (RangeFaultProxy.Fault fault : faults) {
      proxy.setFault(fault);
      if (fault != RangeFaultProxy.Fault.NONE) {
        assertUnavailable(cluster, fault.name(), "cannot read segments/");
        putTrip(cluster, "current", "[2]");
      }
      proxy.setFault(RangeFaultProxy.Fault.NONE);
      assertThat(readTrip(cluster, fault.name()).results())
          .containsExactly(new Result.Document("[1]"));
    }

    try (ObjectStore store = new S3ObjectStore((StoreUrl.S3) StoreUrl.parse(url), () -> server)) {
      for (String generation : store.listChildren("segments")) {
        String prefix = "segments/" + generation;
        store.deleteObjects(
            store.listChildren(prefix).stream().map(name -> prefix + "/" + name).toList());
      }
    }
    assertUnavailable(cluster, "missing", "the object does not exist");
  }

  private static void assertUnavailable(SingleNodeCluster cluster, String key, String cause) {
    try (TwofoldClient client =
        TwofoldClient.builder(List.of(cluster.getGrpcAddress()))
            .timeout(TIMEOUT)
            .resend(false)
            .connect()) {
      Reply reply =
          client.await(client.submit(new Request.OneShot(null, List.of(createGet(key)), 30_000)));
      assertThat(reply.status()).as("%s", reply).isEqualTo(Status.RETRY);
      assertThat(reply.error().code()).isEqualTo(ErrorCode.UNAVAILABLE);
      assertThat(reply.error().message()).contains(cause);
    }
  }

  private static void putTrip(SingleNodeCluster cluster, String key, String json) {
    Operation put = new Operation.DocumentPut("trips", key, json);
    assertThat(cluster.client.transact(UUID.randomUUID().toString(), put).isCommitted()).isTrue();
  }

  private static Reply readTrip(SingleNodeCluster cluster, String key) {
    return cluster.client.await(
        cluster.client.submit(new Request.OneShot(null, List.of(createGet(key)))));
  }

  private static Operation createGet(String key) {
    return new Operation.DocumentGet("trips", key, "", false);
  }

  private static ColdStatus getStatus(SingleNodeCluster cluster) {
    return cluster.client.await(cluster.client.getColdTier().getColdStatus());
  }

  private static void awaitColdCount(SingleNodeCluster cluster, long expectedCount) {
    assertThat(
            Waiting.waitUntil(
                TIMEOUT, () -> getStatus(cluster).countColdDocuments() == expectedCount))
        .as(() -> getStatus(cluster).toString())
        .isTrue();
  }
}
