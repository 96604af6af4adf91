package io.twofold.topology.identity;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.Disk;
import io.twofold.runtime.VersionRange;
import io.twofold.topology.ChecksummedFile;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.ProductVersions;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.metadata.MetadataFile;
import io.twofold.topology.metadata.RequiredVersion;
import io.twofold.topology.metadata.SharedSettings;
import io.twofold.topology.migration.LegacyDirectory;
import io.twofold.topology.placement.ReplicaCount;
import io.twofold.topology.recovery.Epoch;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stores a data directory's {@link ClusterIdentity}, and checks it against the configuration. Every
 * method blocks.
 */
public final class ClusterIdentityFile {
  /**
   * Every version starts with the cluster version that a reader must support. Version 1 has no
   * other; in version 2 the cluster's own follows, which is lower during an upgrade. Version 3 ends
   * with the epoch.
   */
  private static final int FORMAT_VERSION = 3;

  private static final String FILE_NAME = "lineage";

  private final Disk disk;
  private final LegacyDirectory legacyDirectory;
  private final ChecksummedFile file;

  /** Copies of the founding id in the subdirectories, which may be volumes of their own. */
  private final List<ChecksummedFile> stamps;

  private final ClusterConfig config;
  private final int nodeId;
  private final VersionRange supportedVersions;
  private final ClusterIdentity emptyClusterIdentity;

  public ClusterIdentityFile(
      Disk disk, ClusterConfig config, SharedSettings sharedSettings, int nodeId) {
    this(disk, config, sharedSettings, nodeId, VersionRange.OF_BUILD);
  }

  ClusterIdentityFile(
      Disk disk,
      ClusterConfig config,
      SharedSettings sharedSettings,
      int nodeId,
      VersionRange supportedVersions) {
    this.supportedVersions = supportedVersions;
    this.disk = disk;
    this.file = new ChecksummedFile(disk, "", FILE_NAME);
    this.stamps =
        Stream.of("log", "checkpoints")
            .map(directory -> new ChecksummedFile(disk, directory, "founding-id"))
            .toList();
    this.legacyDirectory = new LegacyDirectory(disk, config, nodeId);
    this.config = config;
    this.nodeId = nodeId;
    this.emptyClusterIdentity = ClusterIdentity.createEmpty(config, sharedSettings);
  }

  /**
   * Marks the directory as filled from a backup, in this release's formats. A restore also asks the
   * first node to found.
   */
  public void recordRestore(String backupId) throws IOException {
    new RestoreIds(disk).createOwnId();
    write(emptyClusterIdentity.withBackup(backupId).withRequiredVersion(supportedVersions.max()));
    if (nodeId == config.nodes().getFirst().id()) {
      new BootstrapRequest(disk).write(BootstrapRequest.NO_DEADLINE);
    }
  }

  /**
   * Marks a directory of release 0.1.0 as not the one that its host last ran. It is an old copy or
   * another cluster's, so it matches only directories with the same mark.
   */
  public void recordSupersededLegacy() throws IOException {
    ClusterIdentity clusterIdentity = open(loadMetadata());
    if (clusterIdentity.isLegacy()) {
      write(clusterIdentity.withBackup("an outdated or foreign directory of 0.1.0"));
    }
  }

  /** Makes the writes of a first start or an upgrade, so that a caller can retry them alone. */
  public void prepareStart() throws IOException {
    open(loadMetadata());
  }

  /** Checks the directory's version first, because a later release's metadata may not decode. */
  private @Nullable ClusterMetadata loadMetadata() throws IOException {
    var _ = read();
    return MetadataFile.load(disk);
  }

  /** Returns whether the directory belongs to a founded cluster. */
  public boolean isFounded() throws IOException {
    return read().isFounded();
  }

  /**
   * Returns the cluster identity with which a node starts, before it writes anything else.
   *
   * @param metadata the directory's copy, if it has one
   * @throws ClusterIdentityException if the node must not start
   */
  ClusterIdentity open(@Nullable ClusterMetadata metadata) throws IOException {
    ClusterIdentity clusterIdentity = read();
    if (metadata != null) {
      checkMetadata(clusterIdentity, metadata);
      requireReadable(RequiredVersion.getValue(metadata.state()));
    }
    if (clusterIdentity.hasFoundingId()) {
      checkStamps(clusterIdentity);
    }
    if (file.exists() ? isWrittenByEarlierRelease() : !clusterIdentity.isFounded()) {
      write(clusterIdentity);
    } else if (clusterIdentity.isFounded()) {
      new BootstrapRequest(disk).delete();
    }
    // This affects only an empty directory, and is not stored, so any release may still use that.
    return clusterIdentity.withRequiredVersion(supportedVersions.min());
  }

  void write(ClusterIdentity clusterIdentity) throws IOException {
    if (clusterIdentity.hasFoundingId()) {
      for (ChecksummedFile stamp : stamps) {
        stamp.write(writer -> writer.writeString(clusterIdentity.foundingId()));
      }
    }
    file.write(
        writer ->
            clusterIdentity
                .epoch()
                .encode(
                    writer
                        .writeByte(FORMAT_VERSION)
                        .writeVarint(clusterIdentity.requiredVersion())
                        .writeVarint(clusterIdentity.clusterVersion())
                        .writeVarint(nodeId)
                        .writeStringMap(clusterIdentity.parameters())
                        .writeString(clusterIdentity.foundingId())
                        .writeString(clusterIdentity.backupId())));
    if (clusterIdentity.isFounded()) {
      new BootstrapRequest(disk).delete();
    }
  }

  private ClusterIdentity read() throws IOException {
    if (!file.exists()) {
      return legacyDirectory.inferClusterIdentity(emptyClusterIdentity);
    }
    ByteReader reader = readContents();
    int formatVersion = reader.readByte();
    int requiredVersion = reader.readVarintAsInt();
    requireReadable(requiredVersion);
    if (formatVersion > FORMAT_VERSION) {
      throw new ClusterIdentityException(
          "a later release wrote the data directory: its file 'lineage' has format version "
              + formatVersion);
    }
    int clusterVersion = formatVersion == 1 ? requiredVersion : reader.readVarintAsInt();
    requireEqual("the node's id", reader.readVarintAsInt(), nodeId);
    ClusterIdentity stored =
        new ClusterIdentity(
            reader.readStringMap(),
            reader.readString(),
            reader.readString(),
            clusterVersion,
            Math.max(requiredVersion, ProductVersions.BASE_CLUSTER),
            formatVersion < 3 ? Epoch.FIRST : Epoch.decode(reader));
    if (!stored.isFounded() && stored.backupId().equals(ClusterIdentity.NONE)) {
      // The directory holds no data yet, so a corrected configuration may differ from the first.
      return emptyClusterIdentity;
    }
    if (stored.requiredVersion() < supportedVersions.min()) {
      throw new ClusterIdentityException(
          VersionRefusals.describeSkippedRelease(
              "the data directory",
              stored.requiredVersion(),
              ProductVersions.RELEASE,
              supportedVersions));
    }
    Map<String, String> fixedParameters = new TreeMap<>(stored.parameters());
    if (clusterVersion != ProductVersions.NO_CLUSTER) {
      fixedParameters.remove(ReplicaCount.KEY);
    }
    requireEqual(fixedParameters, emptyClusterIdentity.parameters());

    return emptyClusterIdentity
        .withBackup(stored.backupId())
        .withFounding(stored.foundingId(), clusterVersion)
        .withRequiredVersion(stored.requiredVersion())
        .withEpoch(stored.epoch());
  }

  private void requireReadable(int requiredVersion) throws ClusterIdentityException {
    if (requiredVersion > supportedVersions.max()) {
      throw new ClusterIdentityException(
          "a later release wrote the data directory: "
              + VersionRefusals.describeOldRelease(
                  "it", requiredVersion, ProductVersions.RELEASE, supportedVersions));
    }
  }

  private boolean isWrittenByEarlierRelease() throws IOException {
    ByteReader reader = readContents();
    return reader.readByte() < FORMAT_VERSION
        || reader.readVarintAsInt() < ProductVersions.BASE_CLUSTER;
  }

  private ByteReader readContents() throws IOException {
    ByteReader reader = file.read();
    if (reader == null) {
      throw new ClusterIdentityException("the data directory's file 'lineage' fails its checksum");
    }
    return reader;
  }

  private void checkMetadata(ClusterIdentity clusterIdentity, ClusterMetadata metadata)
      throws ClusterIdentityException {
    if (clusterIdentity.isLegacy()) {
      legacyDirectory.checkMetadata(metadata);
    } else if (metadata.state().hasFoundingId()) {
      requireSameFounding(clusterIdentity, metadata.state().foundingId());
    }
  }

  /** A subdirectory without a stamp was emptied, which its replicas detect by themselves (R18). */
  private void checkStamps(ClusterIdentity clusterIdentity) throws IOException {
    for (ChecksummedFile stamp : stamps) {
      ByteReader contents = stamp.read();
      if (contents == null) {
        stamp.write(writer -> writer.writeString(clusterIdentity.foundingId()));
      } else {
        requireSameFounding(clusterIdentity, contents.readString());
      }
    }
  }

  private static void requireSameFounding(ClusterIdentity clusterIdentity, String foundingId)
      throws ClusterIdentityException {
    if (!foundingId.equals(clusterIdentity.foundingId())) {
      throw new ClusterIdentityException(
          "the data directory mixes files of two clusters, with founding ids %s and %s"
              .formatted(clusterIdentity.foundingId(), foundingId));
    }
  }

  /** Throws unless the data directory and the configuration agree. */
  public static void requireEqual(String key, long stored, long configured)
      throws ClusterIdentityException {
    requireEqual(Map.of(key, Long.toString(stored)), Map.of(key, Long.toString(configured)));
  }

  /** Throws unless the data directory and the configuration agree. */
  public static void requireEqual(Map<String, String> stored, Map<String, String> configured)
      throws ClusterIdentityException {
    String differences =
        ClusterIdentity.describeDifferences(
            stored, "in the data directory", configured, "in the configuration");
    if (!differences.isEmpty()) {
      throw new ClusterIdentityException(
          "the data directory does not match the configuration: " + differences);
    }
  }
}
