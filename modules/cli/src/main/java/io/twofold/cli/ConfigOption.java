package io.twofold.cli;

import io.twofold.configuration.ConfigFile;
import io.twofold.topology.ClusterConfig;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --config} option. */
@SuppressWarnings("NullAway.Init")
public class ConfigOption {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The cluster's configuration file.")
  private Path file;

  public final Path getFile() {
    return file;
  }

  public final ClusterConfig readConfig() {
    return ConfigFile.read(file);
  }
}
