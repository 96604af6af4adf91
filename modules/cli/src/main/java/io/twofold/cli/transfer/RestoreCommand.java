package io.twofold.cli.transfer;

import static java.util.Objects.requireNonNull;

import io.twofold.archive.format.Archive;
import io.twofold.backup.Backup;
import io.twofold.backup.NodeRestorer;
import io.twofold.backup.OutputDirectory;
import io.twofold.cli.LayoutOptions;
import io.twofold.cli.NodeOptions;
import io.twofold.cli.OutputOption;
import io.twofold.cli.archive.ArchiveExportOptions;
import io.twofold.cli.archive.ArchiveRestore;
import io.twofold.cli.archive.RestoreMarker;
import io.twofold.configuration.CommandException;
import io.twofold.configuration.ConfigFile;
import io.twofold.configuration.DataDirectory;
import io.twofold.configuration.credentials.ArchiveStores;
import io.twofold.configuration.credentials.DatabaseUrls;
import io.twofold.localcluster.DatabaseSetup;
import io.twofold.localcluster.LocalCluster;
import io.twofold.model.TwofoldException;
import io.twofold.objectstore.ObjectStore;
import io.twofold.objectstore.StoreUrl;
import io.twofold.runtime.process.Ports;
import io.twofold.snapshot.cut.Salvage;
import io.twofold.storage.Directories;
import io.twofold.storage.RocksStorageEngine;
import io.twofold.storage.StorageEngine;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import io.twofold.transfer.ExportDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code twofold restore}. */
@Command(
    name = "restore",
    description = {
      "Build a new cluster from a backup or an archive, with any number of nodes.",
      "Use --dir for a local cluster. For separate machines, run it on each with --config and"
          + " --name before any node starts."
    })
@SuppressWarnings("NullAway.Init")
public final class RestoreCommand implements Callable<Integer> {
  private static final String STAGING_DIRECTORY = "restore-in-progress";

  @Option(names = "--backup", paramLabel = "B", description = "A backup.")
  private @Nullable Path backupDirectory;

  @Option(
      names = "--archive",
      paramLabel = "DIRECTORY_OR_S3_URL",
      description = "An archive. Repeat an interrupted command to resume it.")
  private @Nullable String archiveLocation;

  @Option(
      names = "--time",
      paramLabel = "TIME",
      description =
          "For --archive: restore the last point at or before this RFC 3339 time. Default: the latest.")
  private @Nullable String time;

  @Option(
      names = "--point",
      paramLabel = "NUMBER",
      description =
          "For --archive: restore this point, if a clock error has made --time ambiguous.")
  private @Nullable Long pointNumber;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "The new local cluster's directory, which must be absent or empty.")
  private @Nullable Path directory;

  @Option(
      names = "--accept-loss",
      description =
          "Restore a backup of a salvaged cluster, which may lack transactions or hold parts of them.")
  private boolean acceptsLoss;

  @Mixin private LayoutOptions layout;

  @ArgGroup(exclusive = false)
  private @Nullable NodeOptions node;

  @Mixin private ExtendedJsonOption extendedJson;
  @Mixin private OutputOption output;
  @Spec private CommandSpec command;

  /** Returns where a node keeps its checkpoints, or throws if a restore there was interrupted. */
  public static Path getCheckpointDirectory(Path dataDirectory) {
    if (Files.exists(dataDirectory.resolve(STAGING_DIRECTORY))) {
      throw new CommandException(
          "the restore into " + dataDirectory + " did not finish; delete it and restore again");
    }
    if (Files.exists(dataDirectory.resolve(RestoreMarker.FILE_NAME))) {
      throw new CommandException(
          "the restore into " + dataDirectory + " did not finish; repeat its command to resume it");
    }
    return dataDirectory.resolve(DataDirectory.CHECKPOINT_DIRECTORY);
  }

  @Override
  public Integer call() throws IOException {
    if ((directory == null) == (node == null)) {
      throw new CommandException("give either --dir, or --config and --name");
    }
    if (backupDirectory != null && archiveLocation == null && time == null && pointNumber == null) {
      withdrawBootstrapRequest();
      restoreBackup(backupDirectory);
    } else if (backupDirectory == null
        && archiveLocation != null
        && (pointNumber == null || (time == null && pointNumber > 0))) {
      withdrawBootstrapRequest();
      StoreUrl url = ArchiveStores.parseLocation(archiveLocation);
      Instant maxTime = time == null ? null : ArchiveExportOptions.parseTime("--time", time);
      if (node != null) {
        RestoreMarker.markDirectory(locateDataDirectory(node));
      }
      restoreArchive(url, maxTime);
    } else {
      throw new CommandException(
          "give either --backup, or --archive with an optional --time or a positive --point");
    }
    if (directory != null) {
      System.err.println("Restored. Start it with `twofold local start --dir " + directory + "`.");
    }
    return 0;
  }

  /**
   * The request of {@code init} would let the node found an empty cluster after a failed restore.
   */
  private void withdrawBootstrapRequest() throws IOException {
    if (node != null) {
      locateDataDirectory(node).withdrawBootstrapRequest();
    }
  }

  private static DataDirectory locateDataDirectory(NodeOptions options) {
    ClusterConfig config = options.readConfig();
    return new DataDirectory(
        options.getDataDirectory(), config, ConfigFile.getNode(config, options.getName()));
  }

  private void restoreArchive(StoreUrl url, @Nullable Instant maxTime) {
    try (ObjectStore store =
        new ArchiveStores(node == null ? null : node.getFile()).openStore(url)) {
      Archive archive = Archive.open(store, url);
      ArchiveRestore restore =
          pointNumber == null
              ? new ArchiveRestore(archive, maxTime)
              : new ArchiveRestore(archive, pointNumber);
      if (node == null) {
        layout.setDefaultShardCounts(restore.getPoint().foundingCounts());
        ClusterConfig config = layout.createLayout(Ports::findFreeRange).createConfig();
        ConfigFile.validate(config);
        restore.restoreLocalCluster(config, requireNonNull(directory));
      } else {
        restore.restoreNode(locateDataDirectory(node));
      }
      ExportDirectory.reportPausedExpiry(restore.readCatalog().mapExpiryPolicies().keySet());
      output.print(restore.describeRestore());
    } catch (IOException e) {
      throw new CommandException(ObjectStore.describeException(e), e);
    }
  }

  private void restoreBackup(Path backupDirectory) throws IOException {
    Backup backup;
    if (directory != null) {
      ClusterConfig config = layout.createLayout(Ports::findFreeRange).createConfig();
      ConfigFile.validate(config);
      backup = Backup.open(backupDirectory);
      requireAcceptedLoss(backup.getManifest().salvage(), config);
      DatabaseUrls urls = layout.getDatabases().getUrls();
      removeTrials(urls);
      backup = prepareBackup(backup, urls);
      try (var _ = OutputDirectory.claim(directory)) {
        restoreLocalCluster(backup, config, urls, directory);
      }
    } else {
      ClusterConfig config = requireNonNull(node).readConfig();
      NodeConfig self = ConfigFile.getNode(config, node.getName());
      backup = Backup.open(backupDirectory);
      requireAcceptedLoss(backup.getManifest().salvage(), config);
      backup = prepareBackup(backup, DatabaseUrls.readBeside(node.getFile(), config.settings()));
      RestoreMarker.unmarkDirectory(locateDataDirectory(node));
      restoreNode(backup, config, self, node.getDataDirectory());
    }
    ExportDirectory.reportPausedExpiry(backup.getManifest().catalog().mapExpiryPolicies().keySet());
    output.print(BackupCommand.describeBackup(backup.getManifest()));
  }

  private static void removeTrials(DatabaseUrls urls) {
    try {
      DatabaseSetup.prepareDatabases(urls);
    } catch (TwofoldException _) {
      // RestoreCheck refuses that MongoDB database too, with the advice for a restore.
    }
  }

  private void requireAcceptedLoss(@Nullable Salvage salvage, ClusterConfig config) {
    if (salvage != null && !acceptsLoss) {
      throw new CommandException(
          salvage.describeLosses() + "\nRestore an earlier backup, or add --accept-loss.");
    }
    if (salvage != null && salvage.clusterId().equals(config.clusterId())) {
      throw new CommandException(
          "cluster_id is still %s, that of the salvaged cluster, whose clients may know transactions that the backup lacks. Write a new configuration with `twofold init`"
              .formatted(config.clusterId()));
    }
  }

  private Backup prepareBackup(Backup stored, DatabaseUrls urls) throws IOException {
    Backup backup = urls.documentStores().isEmpty() ? stored : extendedJson.interpretBackup(stored);
    RestoreCheck.requireRestorable(backup, urls);
    RestoreCheck.listOmissions(backup.getManifest().catalog(), urls)
        .forEach(command.commandLine().getErr()::println);
    return backup;
  }

  /** Writes the configuration last, so that an interrupted restore leaves nothing to start. */
  private void restoreLocalCluster(
      Backup backup, ClusterConfig config, DatabaseUrls urls, Path directory) throws IOException {
    Path configFile = directory.resolve(LocalCluster.CONFIG_FILE_NAME);
    config.nodes().parallelStream()
        .forEach(
            member -> {
              try {
                restoreNode(
                    backup, config, member, ConfigFile.getDataDirectory(configFile, member.name()));
              } catch (IOException e) {
                throw new UncheckedIOException("cannot restore " + member.name(), e);
              }
            });
    urls.writeBeside(configFile);
    ConfigFile.write(configFile, config);
  }

  private void restoreNode(Backup backup, ClusterConfig config, NodeConfig node, Path dataDirectory)
      throws IOException {
    DataDirectory target = new DataDirectory(dataDirectory, config, node);
    try (var _ = target.claimForRestore()) {
      Path checkpointDirectory = getCheckpointDirectory(dataDirectory);
      Path stagingDirectory = dataDirectory.resolve(STAGING_DIRECTORY);
      try (StorageEngine engine = RocksStorageEngine.open(stagingDirectory, config.settings())) {
        NodeRestorer.restoreNode(backup, config, node.id(), engine);
      }
      target.recordRestore(extendedJson.createRestoreSource(backup).format());
      Files.move(stagingDirectory, checkpointDirectory, StandardCopyOption.ATOMIC_MOVE);
    }
    Directories.sync(dataDirectory);
    System.err.println("restored " + node.name());
  }
}
