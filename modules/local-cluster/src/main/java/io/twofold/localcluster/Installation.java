package io.twofold.localcluster;

import io.twofold.configuration.CommandException;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A build with which a local node can start. */
public record Installation(String classPath) {
  public static final Installation CURRENT =
      new Installation(System.getProperty("java.class.path"));

  /** Returns the build in {@code directory}, an unpacked release archive, or for null this one. */
  public static Installation select(@Nullable Path directory) {
    if (directory == null) {
      return CURRENT;
    }
    Path library = directory.toAbsolutePath().resolve("lib");
    if (!Files.isRegularFile(library.resolve("twofold-cli.jar"))) {
      throw new CommandException(
          directory + " is not an unpacked release archive: it has no lib/twofold-cli.jar");
    }
    return new Installation(library + "/*");
  }

  /** Returns the JVM option for the cache that {@code bin/train} writes beside the jars, if any. */
  Optional<String> findCacheOption() {
    String firstEntry = classPath.split(File.pathSeparator, 2)[0];
    return Optional.of(Path.of(firstEntry).resolveSibling("node.aot"))
        .filter(Files::exists)
        .map(cache -> "-XX:AOTCache=" + cache);
  }
}
