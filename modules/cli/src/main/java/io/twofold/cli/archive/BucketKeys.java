package io.twofold.cli.archive;

import io.twofold.client.TwofoldClient;
import io.twofold.configuration.CommandException;
import io.twofold.configuration.credentials.ArchiveStores;
import io.twofold.model.ArchiveStatus;
import io.twofold.objectstore.ObjectStore;
import io.twofold.objectstore.StoreUrl;
import io.twofold.runtime.Feature;
import io.twofold.s3.S3Access;
import io.twofold.s3.S3ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Replaces a local cluster's keys for S3, which its archive and its cold tier share. */
public final class BucketKeys {
  /** Holds no object. A listing needs the bucket and the right to it. */
  private static final String PROBE_DIRECTORY = "probe";

  private BucketKeys() {}

  /**
   * Calls {@link ArchiveStores#startWithKeys}, unless the keys among {@code environment} cannot
   * list a location that the cluster uses.
   */
  public static <T> T startWithKeys(
      TwofoldClient client, Path configFile, Map<String, String> environment, Supplier<T> start)
      throws IOException {
    if (environment.containsKey(S3Access.ACCESS_KEY_ID)) {
      S3Access access = S3Access.parse(environment, "the environment");
      ArchiveStatus archive = client.await(client.getArchive().getArchiveStatus());
      if (isRunning(archive)) {
        requireAccess(access, "archive", archive.url());
      }
      if (Feature.COLD_TIER.isEnabledAt(client.await(client.getStatus()).clusterVersion())) {
        requireAccess(
            access, "cold tier", client.await(client.getColdTier().getColdStatus()).url());
      }
    }
    return ArchiveStores.startWithKeys(configFile, environment, start);
  }

  static boolean isRunning(ArchiveStatus archive) {
    return archive.state() != ArchiveStatus.State.STOPPED
        && archive.state() != ArchiveStatus.State.DIVERGED;
  }

  private static void requireAccess(S3Access access, String purpose, @Nullable String url) {
    if (url != null && StoreUrl.parse(url) instanceof StoreUrl.S3 bucket) {
      try (ObjectStore store = new S3ObjectStore(bucket, () -> access)) {
        store.listChildren(PROBE_DIRECTORY);
      } catch (IOException e) {
        throw new CommandException(
            "the keys in the environment would replace those of the %s, but cannot list %s: %s"
                .formatted(purpose, url, e.getMessage()),
            e);
      }
    }
  }
}
