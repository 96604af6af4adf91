package io.twofold.replication;

import io.twofold.model.ErrorCode;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.Feature;
import java.util.Locale;

/** Refuses calls that need a {@link Feature} before its finalization (R75). */
public final class FeatureGate {
  private FeatureGate() {}

  /**
   * Throws an INVALID {@link TwofoldException} unless {@code clusterVersion} has {@code feature}.
   */
  public static void requireEnabled(Feature feature, int clusterVersion) {
    if (!feature.isEnabledAt(clusterVersion)) {
      throw TwofoldException.invalid(
          ErrorCode.UNAVAILABLE,
          "the feature '%s' needs cluster version %d, but the cluster has %d. Finish the upgrade, as `twofold status` describes"
              .formatted(
                  feature.name().toLowerCase(Locale.ROOT).replace('_', ' '),
                  feature.getVersion(),
                  clusterVersion));
    }
  }
}
