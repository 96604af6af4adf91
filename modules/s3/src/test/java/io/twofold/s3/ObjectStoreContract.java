package io.twofold.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.objectstore.DirectoryObjectStore;
import io.twofold.objectstore.ObjectStore;
import io.twofold.objectstore.StoreUrl;
import io.twofold.runtime.ByteWriter;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The contract of {@link ObjectStore}, on a directory and on a real S3 server. That takes 15 s to
 * start, so the commands' test extends this class and shares it.
 */
public abstract class ObjectStoreContract {
  @TempDir static Path directory;
  @AutoClose protected static SeaweedServer server;

  @BeforeAll
  static void startServer() throws IOException {
    server = new SeaweedServer(directory.resolve("server"));
  }

  static List<ObjectStore> openStores() throws IOException {
    String prefix = "a b/" + UUID.randomUUID();
    ObjectStore files = new DirectoryObjectStore(directory.resolve(prefix));
    files.createTopDirectory("top");
    return List.of(files, openBucket(SeaweedServer.BUCKET + "/" + prefix, server::getAccess));
  }

  @ParameterizedTest
  @MethodSource("openStores")
  void objectHasTheFirstBytesOfItsContent(ObjectStore store) throws IOException {
    byte[] bytes = new byte[9 << 20];
    new SplittableRandom(1).nextBytes(bytes);
    store.putObject("top/a/large", bytes.length - 7, () -> new ByteArrayInputStream(bytes));

    assertThat(
            Arrays.equals(readObject(store, "top/a/large"), Arrays.copyOf(bytes, bytes.length - 7)))
        .isTrue();
    assertThatThrownBy(() -> store.openObject("top/a/absent"))
        .isInstanceOf(NoSuchFileException.class);
  }

  @ParameterizedTest
  @MethodSource("openStores")
  void rangeIsExactOrFails(ObjectStore store) throws IOException {
    store.putObjectIfAbsent("top/segment", new byte[] {0, 1, 2, 3, 4});

    assertThat(store.readRange("top/segment", 0, 2)).containsExactly(0, 1);
    assertThat(store.readRange("top/segment", 2, 3)).containsExactly(2, 3, 4);
    assertThatThrownBy(() -> store.readRange("top/segment", 3, 3)).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> store.readRange("top/segment", 9, 1)).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> store.readRange("top/absent", 0, 1))
        .isInstanceOf(NoSuchFileException.class);
  }

  @ParameterizedTest
  @MethodSource("openStores")
  void secondCreationChangesNothing(ObjectStore store) throws IOException {
    assertThat(store.putObjectIfAbsent("top/point", new byte[] {1})).isTrue();
    assertThat(store.putObjectIfAbsent("top/point", new byte[] {2})).isFalse();
    assertThat(readObject(store, "top/point")).containsExactly(1);
  }

  @ParameterizedTest
  @MethodSource("openStores")
  void listingShowsTheChildrenThatRemain(ObjectStore store) throws IOException {
    for (String name : List.of("top/a/2/x", "top/a/1", "top/a/3", "top/ab")) {
      store.putObject(name, new ByteWriter().writeString(name));
    }
    store.deleteObjects(List.of("top/a/3", "top/a/absent"));
    store.deleteObjects(List.of());

    assertThat(store.listChildren("top/a")).containsExactly("1", "2");
    assertThat(store.listChildren("top/absent")).isEmpty();
    assertThat(store.hasObject("top/a/1")).isTrue();
    assertThat(store.hasObject("top/a/3")).isFalse();
  }

  @Test
  void directoryThatIsNotMountedGetsNoObject() {
    ObjectStore store = new DirectoryObjectStore(directory.resolve("unmounted"));

    assertThatThrownBy(() -> store.putObject("top/a", new ByteWriter()))
        .hasMessageContaining("mounted");
    assertThat(directory.resolve("unmounted")).doesNotExist();
  }

  @Test
  void errorNamesNoKeyAndReplacedKeysTakeEffect() throws IOException {
    S3Access valid = server.getAccess();
    AtomicReference<S3Access> access =
        new AtomicReference<>(
            new S3Access(
                valid.endpoint(), valid.region(), valid.accessKeyId(), "wrong-secret", null));
    try (ObjectStore store = openBucket(SeaweedServer.BUCKET, access::get)) {
      assertThatThrownBy(() -> store.openObject("probe"))
          .hasMessageContaining("HTTP 403")
          .hasMessageNotContainingAny("wrong-secret", valid.accessKeyId())
          .hasNoCause();
      access.set(valid);
      assertThat(readObject(store, "probe")).hasSize(5);
    }
  }

  private static ObjectStore openBucket(String path, S3Access.Source access) throws IOException {
    return new S3ObjectStore((StoreUrl.S3) StoreUrl.parse("s3://" + path), access);
  }

  private static byte[] readObject(ObjectStore store, String name) throws IOException {
    try (InputStream input = store.openObject(name)) {
      return input.readAllBytes();
    }
  }
}
