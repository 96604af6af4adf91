package io.twofold.topology.identity;

import io.twofold.runtime.VersionRange;

/** Explains why a release cannot run at the cluster version that a {@code subject} requires. */
final class VersionRefusals {
  private VersionRefusals() {}

  static String describeRefusal(
      int requiredVersion, String release, VersionRange supportedVersions) {
    return requiredVersion > supportedVersions.max()
        ? describeOldRelease("the cluster", requiredVersion, release, supportedVersions)
        : describeSkippedRelease("the cluster", requiredVersion, release, supportedVersions);
  }

  static String describeOldRelease(
      String subject, int requiredVersion, String release, VersionRange supportedVersions) {
    return "%s requires cluster version %d, and release %s supports at most %d. Start the node with the later release"
        .formatted(subject, requiredVersion, release, supportedVersions.max());
  }

  static String describeSkippedRelease(
      String subject, int requiredVersion, String release, VersionRange supportedVersions) {
    return "%s has cluster version %d, and release %s needs %s. Upgrade one release at a time, with `twofold cluster finalize` after each"
        .formatted(subject, requiredVersion, release, supportedVersions.format());
  }
}
