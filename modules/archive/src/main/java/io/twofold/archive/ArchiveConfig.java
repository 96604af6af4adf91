package io.twofold.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.twofold.model.ClusterStatus;
import io.twofold.model.ErrorCode;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.Feature;
import io.twofold.runtime.Setting;
import io.twofold.runtime.Settings;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.metadata.ClusterState;
import io.twofold.topology.metadata.ColdSettings;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster's metadata records of its archive, among its settings. It holds no secret.
 *
 * @param retention a duration, as the operator wrote it
 */
public record ArchiveConfig(ArchiveTarget target, String retention, Mode mode) {
  /** Whether the cluster writes to the archive. */
  public enum Mode {
    RUNNING,
    STOPPED,
    /** The archive has entries that the cluster lacks. It is never written again (B3). */
    DIVERGED
  }

  private static final String URL_KEY = "archive_url";
  private static final String ID_KEY = "archive_id";
  private static final String MODE_KEY = "archive_mode";

  /** The id of the last diverged archive that an operator has stopped. */
  private static final String ACCEPTED_KEY = "archive_accepted_divergence";

  /**
   * Precedes the id of each archive that another has replaced. The value is "MODE RETENTION", or
   * only the mode while release 0.6.0 could still change the retention without this record.
   */
  private static final String FORMER_KEY_PREFIX = "archive_former_";

  /** Precedes a hash of each URL that has held an archive. The value is the URL. */
  private static final String LOCATION_KEY_PREFIX = "archive_location_";

  private static final Setting<Long> RETENTION =
      Setting.addMinimum(
          "1s", Setting.ofDuration("archive_retention", "14d", "Age of the oldest restore point."));

  /** Returns null if no archive was ever started. */
  public static @Nullable ArchiveConfig find(ClusterMetadata metadata) {
    Settings settings = metadata.state().settings();
    Map<String, String> values = settings.overrides();
    String url = values.get(URL_KEY);
    return url == null
        ? null
        : new ArchiveConfig(
            new ArchiveTarget(url, requireNonNull(values.get(ID_KEY))),
            settings.getText(RETENTION),
            Mode.valueOf(requireNonNull(values.get(MODE_KEY))));
  }

  /** Returns what the cluster last recorded of an archive, under whichever URL, or null. */
  static @Nullable ArchiveConfig findById(ClusterMetadata metadata, ArchiveTarget target) {
    ArchiveConfig current = find(metadata);
    if (current != null && current.target.archiveId().equals(target.archiveId())) {
      return current;
    }
    String[] fields = splitFormerRecord(metadata, target);
    return fields.length < 2 ? null : new ArchiveConfig(target, fields[1], Mode.valueOf(fields[0]));
  }

  /** Is true also for an archive whose retention is unknown. */
  static boolean hasDiverged(ClusterMetadata metadata, ArchiveTarget target) {
    ArchiveConfig known = findById(metadata, target);
    return known != null
        ? known.mode == Mode.DIVERGED
        : splitFormerRecord(metadata, target)[0].equals(Mode.DIVERGED.name());
  }

  private static String[] splitFormerRecord(ClusterMetadata metadata, ArchiveTarget target) {
    return metadata
        .state()
        .settings()
        .overrides()
        .getOrDefault(FORMER_KEY_PREFIX + target.archiveId(), "")
        .split(" ", 2);
  }

  /** Returns whether the cluster has ever started an archive at {@code url}. */
  static boolean isKnownLocation(ClusterMetadata metadata, String url) {
    ArchiveConfig current = find(metadata);
    return (current != null && current.target.url().equals(url))
        || metadata.state().settings().overrides().containsKey(getLocationKey(url));
  }

  private static String getLocationKey(String url) {
    return LOCATION_KEY_PREFIX + UUID.nameUUIDFromBytes(url.getBytes(UTF_8));
  }

  /** Returns null unless an archive is started and not stopped. */
  public static @Nullable ArchiveTarget findRunningTarget(ClusterMetadata metadata) {
    ArchiveConfig config = find(metadata);
    return config != null && config.mode == Mode.RUNNING ? config.target : null;
  }

  /** Gives the running archive, if there is one, another mode. */
  static ClusterMetadata endArchive(ClusterMetadata metadata, Mode mode) {
    ArchiveConfig config = find(metadata);
    return config == null || config.mode != Mode.RUNNING
        ? metadata
        : new ArchiveConfig(config.target, config.retention, mode).applyTo(metadata);
  }

  /** Ends the running archive. With {@code mayBeOutdated} the cluster stops serving too (B10). */
  public static ClusterMetadata recordDivergence(ClusterMetadata metadata, boolean mayBeOutdated) {
    ClusterMetadata ended = endArchive(metadata, Mode.DIVERGED);
    return mayBeOutdated ? recordLoss(ended) : ended;
  }

  /** Makes the cluster refuse transactions, snapshots and the feed. */
  public static ClusterMetadata recordLoss(ClusterMetadata metadata) {
    return Feature.ARCHIVE_POINT_RUNS.isEnabledAt(metadata.state().clusterVersion())
        ? metadata.withState(metadata.state().withSetting(ClusterStatus.LOSS_KEY, "true"))
        : metadata;
  }

  public static boolean hasLoss(ClusterMetadata metadata) {
    return Boolean.parseBoolean(
        metadata.state().settings().overrides().get(ClusterStatus.LOSS_KEY));
  }

  public static ClusterMetadata acceptLoss(ClusterMetadata metadata) {
    return hasLoss(metadata)
        ? metadata.withState(metadata.state().withSetting(ClusterStatus.LOSS_KEY, "false"))
        : metadata;
  }

  static ClusterMetadata acceptDivergence(ClusterMetadata metadata) {
    return hasUnacceptedDivergence(metadata)
        ? metadata.withState(
            metadata
                .state()
                .withSetting(ACCEPTED_KEY, requireNonNull(find(metadata)).target.archiveId()))
        : metadata;
  }

  /** Returns whether the archive has diverged, and no operator has stopped it since. */
  static boolean hasUnacceptedDivergence(ClusterMetadata metadata) {
    ArchiveConfig config = find(metadata);
    return config != null
        && config.mode == Mode.DIVERGED
        && !config
            .target
            .archiveId()
            .equals(metadata.state().settings().overrides().get(ACCEPTED_KEY));
  }

  static String getDefaultRetention() {
    return RETENTION.defaultValue();
  }

  /** Throws an INVALID {@link TwofoldException} unless {@code retention} is a valid duration. */
  static void validateRetention(String retention) {
    try {
      var _ = RETENTION.parser().apply(retention);
    } catch (IllegalArgumentException e) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED, "retention is '%s': %s".formatted(retention, e.getMessage()));
    }
  }

  public long getRetentionMs() {
    return RETENTION.parser().apply(retention);
  }

  ClusterMetadata applyTo(ClusterMetadata metadata) {
    ClusterState state =
        (mode == Mode.RUNNING
                ? ColdSettings.addUnpinnedArchive(metadata, target.archiveId())
                : metadata)
            .state();
    ArchiveConfig former = find(metadata);
    if (former != null && !former.target.archiveId().equals(target.archiveId())) {
      state =
          state.withSetting(
              FORMER_KEY_PREFIX + former.target.archiveId(),
              former.mode
                  + (Feature.ARCHIVE_POINT_RUNS.isEnabledAt(state.clusterVersion())
                      ? " " + former.retention
                      : ""));
    }
    if (former != null && !former.target.url().equals(target.url())) {
      state = state.withSetting(getLocationKey(former.target.url()), former.target.url());
    }
    return metadata.withState(
        state
            .withSetting(URL_KEY, target.url())
            .withSetting(ID_KEY, target.archiveId())
            .withSetting(RETENTION.key(), retention)
            .withSetting(MODE_KEY, mode.name()));
  }
}
