package io.twofold.topology.identity;

import org.jspecify.annotations.Nullable;

/**
 * The backup or the point of an archive from which a cluster was restored.
 *
 * @param historyId the history that it was taken of; null for a backup of release 0.4.0 or earlier
 */
public record RestoreSource(String backupId, @Nullable String historyId) {
  private static final String SEPARATOR = "@";

  /** Returns the history id in a result of {@link #format}, or null. */
  public static @Nullable String parseHistoryId(String text) {
    int index = text.indexOf(SEPARATOR);
    return index < 0 ? null : text.substring(index + 1);
  }

  /** Returns the text that a restored data directory records. */
  public String format() {
    return historyId == null ? backupId : backupId + SEPARATOR + historyId;
  }
}
