package io.twofold.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The catalog's record of the cold tier. Clients get it only as a {@link ColdStatus}. A catalog has
 * the generation and the floor of the cold tier's start, or of its restore point. Later ones are
 * elsewhere in the metadata, since each new version of the catalog fails the cuts in progress.
 *
 * @param url the location, which never changes; null until the cold tier is started
 * @param generation that of new segments: about the Unix second at which it began
 * @param floor no head names an earlier generation (R277)
 */
public record Tiering(@Nullable String url, long generation, long floor, List<Policy> policies) {
  public static final Tiering NONE = new Tiering(null, 0, 0, List.of());

  /** Moves each document of a collection that is unchanged for {@code afterMs}. */
  public record Policy(int collectionId, long afterMs) {}

  public Tiering {
    policies = List.copyOf(policies);
  }

  public Optional<Policy> findPolicy(int collectionId) {
    return policies.stream().filter(policy -> policy.collectionId == collectionId).findAny();
  }

  public Tiering withGenerations(long newGeneration, long newFloor) {
    return new Tiering(url, newGeneration, newFloor, policies);
  }

  public Tiering withPolicy(Policy policy) {
    if (policies.contains(policy)) {
      return this;
    }
    List<Policy> changed = new ArrayList<>(withoutPolicy(policy.collectionId).policies);
    changed.add(policy);
    return new Tiering(url, generation, floor, changed);
  }

  public Tiering withoutPolicy(int collectionId) {
    List<Policy> changed = new ArrayList<>(policies);
    changed.removeIf(policy -> policy.collectionId == collectionId);
    return new Tiering(url, generation, floor, changed);
  }
}
