package io.twofold.bench.resources;

import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * The size of the files under some directories. {@code tableBytes} counts only RocksDB's tables.
 */
public record DiskUsage(long totalBytes, long tableBytes) {
  /** Tolerates files that disappear meanwhile. */
  public static DiskUsage measureDirectories(List<Path> directories) {
    List<File> files = directories.stream().flatMap(path -> listFiles(path.toFile())).toList();
    return new DiskUsage(
        files.stream().mapToLong(File::length).sum(),
        files.stream()
            .filter(file -> file.getName().endsWith(".sst"))
            .mapToLong(File::length)
            .sum());
  }

  private static Stream<File> listFiles(File root) {
    File[] children = root.listFiles();
    return children == null ? Stream.of(root) : Stream.of(children).flatMap(DiskUsage::listFiles);
  }
}
