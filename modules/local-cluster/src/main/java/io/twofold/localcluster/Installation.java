package io.twofold.localcluster;

import io.twofold.configuration.CommandException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A build with which a local node can start. */
public record Installation(String classPath) {
  public static final Installation CURRENT =
      new Installation(System.getProperty("java.class.path"));

  /** Returns the build in {@code directory}, an unpacked release archive. */
  public static Installation ofDirectory(Path directory) {
    Path library = directory.toAbsolutePath().resolve("lib");
    if (!Files.isRegularFile(library.resolve("twofold-cli.jar"))) {
      throw new CommandException(
          directory + " is not an unpacked release archive: it has no lib/twofold-cli.jar");
    }
    return new Installation(library + "/*");
  }
}
