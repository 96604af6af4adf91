package io.twofold.cli;

import io.twofold.configuration.ConfigFile;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name one node of a configuration, and its data directory. */
@SuppressWarnings("NullAway.Init")
public final class NodeOptions extends ConfigOption {
  @Option(
      names = "--name",
      required = true,
      paramLabel = "N",
      description = "The node's name in that file.")
  private String name;

  @Option(
      names = "--data-directory",
      paramLabel = "D",
      description = "The node's data directory. Default: data/N beside the configuration file.")
  private @Nullable Path dataDirectory;

  public String getName() {
    return name;
  }

  public Path getDataDirectory() {
    return dataDirectory != null ? dataDirectory : ConfigFile.getDataDirectory(getFile(), name);
  }
}
