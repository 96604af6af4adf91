package io.twofold.model;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A cluster's cold tier. Thread-safe. Futures fail with {@link TwofoldException}. */
public interface ColdService {
  /** The period that ends a collection's tiering, and recalls its documents. */
  String NO_TIERING = "none";

  /**
   * Sets the location, which holds the only copy of cold documents and never changes.
   *
   * @param url an absolute path that all nodes share, or {@code s3://BUCKET/PREFIX}
   */
  CompletableFuture<ColdStatus> startColdTier(String url);

  /**
   * Moves each document of {@code collection} once it is unchanged for {@code after}.
   *
   * @param after a duration such as {@code 7d}, or {@link #NO_TIERING}
   * @param token see {@link ClusterService#issueChangeToken}; null for a new one
   */
  CompletableFuture<ColdStatus> setTiering(
      String collection, String after, @Nullable ChangeToken token);

  CompletableFuture<ColdStatus> getColdStatus();

  /**
   * Deletes one of {@link ColdStatus#foreignPins}, whose holder can then lose its documents. The
   * part of a name before its first dash stands for all foreign pins of that holder.
   */
  CompletableFuture<ColdStatus> deletePin(String name);
}
