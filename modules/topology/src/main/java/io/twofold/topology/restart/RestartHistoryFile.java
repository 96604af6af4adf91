package io.twofold.topology.restart;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.Disk;
import io.twofold.topology.ChecksummedFile;
import io.twofold.topology.identity.ClusterIdentityException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Stores a node's {@link RestartHistory}. Every method blocks.
 *
 * <p>Each subdirectory may be a volume of its own, and has a copy. Beside an older history, its
 * positions would pass a cut, and so revoke an epoch that has lost nothing.
 */
final class RestartHistoryFile {
  private final List<ChecksummedFile> copies;

  RestartHistoryFile(Disk disk) {
    copies =
        Stream.of("", "log", "checkpoints")
            .map(directory -> new ChecksummedFile(disk, directory, "restart-epochs"))
            .toList();
  }

  /** Returns the longest intact copy that continues the recovery epoch {@code rootId}. */
  RestartHistory read(long rootId) throws IOException {
    List<RestartHistory> histories = new ArrayList<>();
    boolean hasCopy = false;
    for (ChecksummedFile copy : copies) {
      hasCopy |= copy.exists();
      ByteReader contents = copy.read();
      if (contents != null) {
        histories.add(RestartHistory.decode(contents));
      }
    }
    if (hasCopy && histories.isEmpty()) {
      throw new ClusterIdentityException(
          "the data directory's file 'restart-epochs' fails its checksum");
    }
    return histories.stream()
        .filter(history -> history.rootId() == rootId)
        .max(
            Comparator.comparingLong((RestartHistory history) -> history.getHead().number())
                .thenComparingInt(history -> history.revocations().size()))
        .orElseGet(() -> RestartHistory.createEmpty(rootId));
  }

  void write(RestartHistory history) throws IOException {
    for (ChecksummedFile copy : copies) {
      copy.write(history);
    }
  }
}
