package io.twofold.topology.metadata;

import static java.util.Objects.requireNonNull;

import io.twofold.model.Tiering;
import io.twofold.model.TwofoldException;
import io.twofold.replication.FeatureGate;
import io.twofold.runtime.Feature;
import io.twofold.runtime.Setting;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** The cold tier's settings and generations, which only the metadata holds. */
public final class ColdSettings {
  public static final String REWRITE_INTERVAL_KEY = "cold_rewrite_interval";
  public static final String DELETION_DELAY_KEY = "cold_deletion_delay";

  private static final Setting<Long> REWRITE_INTERVAL =
      Setting.addMinimum(
          "1s",
          Setting.ofDuration(REWRITE_INTERVAL_KEY, "30d", "Age at which a segment is rewritten."));
  private static final Setting<Long> DELETION_DELAY =
      Setting.addMinimum(
          "1s",
          Setting.ofDuration(DELETION_DELAY_KEY, "7d", "Time for which an unused segment stays."));

  /** The ids of the archives whose points only the cluster's own pins protect. */
  private static final String ARCHIVES_KEY = "cold_archives";

  private static final String GENERATION_KEY = "cold_generation";
  private static final String FLOOR_KEY = "cold_floor";
  private static final int GENERATIONS_PER_PERIOD = 7;

  private ColdSettings() {}

  /** Records one of the two settings, or throws an INVALID {@link TwofoldException}. */
  public static ClusterMetadata applyChange(ClusterMetadata metadata, String key, String value) {
    FeatureGate.requireEnabled(Feature.COLD_TIER, metadata.state().clusterVersion());
    SharedSettings settings =
        new SharedSettings(List.of(), List.of(REWRITE_INTERVAL, DELETION_DELAY));
    return metadata.withState(settings.changeSetting(metadata.state(), key, value));
  }

  public static long getRewriteIntervalMs(ClusterMetadata metadata) {
    return metadata.state().settings().get(REWRITE_INTERVAL);
  }

  public static long getDeletionDelayMs(ClusterMetadata metadata) {
    return metadata.state().settings().get(DELETION_DELAY);
  }

  /** Returns whole seconds, from one second to one day. */
  public static long getGenerationLengthMs(ClusterMetadata metadata) {
    long periodMs = Math.min(getRewriteIntervalMs(metadata), getDeletionDelayMs(metadata));
    return 1_000L * Math.clamp(periodMs / GENERATIONS_PER_PERIOD / 1_000, 1, 86_400);
  }

  /** Returns the catalog's tiering, with the present generation and floor. */
  public static Tiering getTiering(ClusterMetadata metadata) {
    return copyGenerations(metadata, metadata.catalog().tiering());
  }

  /** Returns {@code tiering} with the generation and the floor, if they have ever advanced. */
  public static Tiering copyGenerations(ClusterMetadata metadata, Tiering tiering) {
    Map<String, String> values = metadata.state().settings().overrides();
    String generation = values.get(GENERATION_KEY);
    return generation == null
        ? tiering
        : tiering.withGenerations(
            Long.parseLong(generation), Long.parseLong(requireNonNull(values.get(FLOOR_KEY))));
  }

  public static ClusterMetadata setGenerations(
      ClusterMetadata metadata, long generation, long floor) {
    return metadata.withState(
        metadata
            .state()
            .withSetting(GENERATION_KEY, Long.toString(generation))
            .withSetting(FLOOR_KEY, Long.toString(floor)));
  }

  /** Returns the archives that need a pin of their own once they no longer run (R278). */
  public static List<String> listUnpinnedArchives(ClusterMetadata metadata) {
    String text = metadata.state().settings().overrides().getOrDefault(ARCHIVES_KEY, "");
    return text.isEmpty() ? List.of() : List.of(text.split(" ", -1));
  }

  /** Notes that an archive runs, if the cluster has a cold tier. */
  public static ClusterMetadata addUnpinnedArchive(ClusterMetadata metadata, String archiveId) {
    Set<String> ids = new TreeSet<>(listUnpinnedArchives(metadata));
    ids.add(archiveId);
    return metadata.catalog().tiering().url() == null ? metadata : setArchives(metadata, ids);
  }

  public static ClusterMetadata removeUnpinnedArchive(ClusterMetadata metadata, String archiveId) {
    Set<String> ids = new TreeSet<>(listUnpinnedArchives(metadata));
    ids.remove(archiveId);
    return setArchives(metadata, ids);
  }

  private static ClusterMetadata setArchives(ClusterMetadata metadata, Set<String> ids) {
    return metadata.withState(metadata.state().withSetting(ARCHIVES_KEY, String.join(" ", ids)));
  }
}
