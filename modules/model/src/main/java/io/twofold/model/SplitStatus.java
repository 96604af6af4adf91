package io.twofold.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The splits of a cluster's shards.
 *
 * @param completed those that have taken effect since the founding, oldest first
 * @param pending the shards whose requested splits have not finished, in the order in which they
 *     run
 * @param failure why the last requested splits were dropped, or null
 */
public record SplitStatus(
    List<ShardMap.Split> completed, List<ShardId> pending, @Nullable String failure) {
  public static final SplitStatus NONE = new SplitStatus(List.of(), List.of(), null);
}
