package io.twofold.localcluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import io.twofold.raft.log.SharedLog;
import io.twofold.topology.identity.ClusterIdentityFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Confirms that a local cluster's data directories of release 0.1.0 belong together (R20). They do
 * if they lie in one directory, where no wrong volume or link can have replaced one of them.
 */
final class LocalUpgradeId {
  private static final String UPGRADE_ID = "local-cluster";

  private LocalUpgradeId() {}

  /** Writes the id, unless an upgrade has begun without it or the operator has chosen another. */
  static void writeIfColocated(Path parent, List<Path> dataDirectories) throws IOException {
    List<Path> legacyDirectories =
        dataDirectories.stream()
            .filter(
                directory ->
                    Files.exists(directory.resolve(SharedLog.DIRECTORY))
                        && !hasClusterIdentity(directory))
            .toList();
    if (legacyDirectories.isEmpty()) {
      return;
    }
    for (Path directory : dataDirectories) {
      if (Files.exists(directory)
          && !(isPlainSubdirectory(directory, parent) && acceptsId(directory))) {
        return;
      }
    }
    for (Path directory : legacyDirectories) {
      Path temporaryFile = directory.resolve(ClusterIdentityFile.UPGRADE_ID_PATH + ".new");
      Files.writeString(temporaryFile, UPGRADE_ID, CREATE, WRITE, SYNC);
      Files.move(
          temporaryFile, directory.resolve(ClusterIdentityFile.UPGRADE_ID_PATH), ATOMIC_MOVE);
    }
  }

  private static boolean isPlainSubdirectory(Path directory, Path parent) throws IOException {
    return !Files.isSymbolicLink(directory)
        && Files.getFileStore(directory).equals(Files.getFileStore(parent));
  }

  private static boolean acceptsId(Path directory) throws IOException {
    Path file = directory.resolve(ClusterIdentityFile.UPGRADE_ID_PATH);
    return Files.exists(file)
        ? Files.readString(file, ISO_8859_1).equals(UPGRADE_ID)
        : !hasClusterIdentity(directory);
  }

  private static boolean hasClusterIdentity(Path directory) {
    return Files.exists(directory.resolve(ClusterIdentityFile.FILE_NAME));
  }
}
