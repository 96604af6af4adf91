package io.twofold.model;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of a cluster's cold tier.
 *
 * @param collections those that are tiered, or still have cold documents
 * @param erasedUntil no segment holds data that was deleted or overwritten before this time
 * @param lowestPin the pin that keeps the oldest segments
 * @param foreignPins the pins of stopped archives and of other clusters, lowest first
 */
public record ColdStatus(
    State state,
    @Nullable String url,
    List<TieredCollection> collections,
    @Nullable Instant erasedUntil,
    @Nullable String lowestPin,
    List<String> foreignPins,
    @Nullable String problem) {
  public static final ColdStatus OFF =
      new ColdStatus(State.OFF, null, List.of(), null, null, List.of(), null);

  /** Whether the cold tier needs attention. */
  public enum State {
    /** It was never started. */
    OFF,
    CURRENT,
    /** Moves or deletions are overdue, or the store fails. */
    BEHIND,
    /** Another cluster has deleted segments that this one may need. */
    DIVERGED
  }

  /**
   * A collection as of each shard's latest pass.
   *
   * @param after a duration, or {@link ColdService#NO_TIERING} while its documents are recalled
   * @param coldBytes the compressed size of its cold documents
   */
  public record TieredCollection(String name, String after, long coldDocuments, long coldBytes) {}

  public ColdStatus {
    collections = List.copyOf(collections);
    foreignPins = List.copyOf(foreignPins);
  }

  public long countColdDocuments() {
    return collections.stream().mapToLong(TieredCollection::coldDocuments).sum();
  }

  public long countColdBytes() {
    return collections.stream().mapToLong(TieredCollection::coldBytes).sum();
  }

  public boolean needsAttention() {
    return state == State.BEHIND || state == State.DIVERGED;
  }
}
