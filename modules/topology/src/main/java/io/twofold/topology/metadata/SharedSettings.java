package io.twofold.topology.metadata;

import io.twofold.model.ErrorCode;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.Setting;
import io.twofold.runtime.Settings;
import io.twofold.topology.placement.LeaderZones;
import io.twofold.topology.placement.ReplicaCount;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The settings that decide answers, and so must not depend on one node's file (R23).
 *
 * @param fixed part of the {@code ClusterIdentity}
 * @param replicated kept in the metadata, and changed by a command
 */
public record SharedSettings(List<Setting<?>> fixed, List<Setting<?>> replicated) {
  /** Returns the text of each replicated setting in one node's file. */
  public Map<String, String> getFileValues(Settings settings) {
    Map<String, String> values = new TreeMap<>();
    replicated.forEach(setting -> values.put(setting.key(), settings.getText(setting)));
    return values;
  }

  /** Records each missing setting on whose value more than half of the members' files agree. */
  public ClusterState recordMajorityValues(
      ClusterState state, List<Settings> files, int memberCount) {
    ClusterState result = state;
    for (Setting<?> setting : replicated) {
      for (Settings file : files) {
        if (!result.hasSetting(setting)
            && files.stream().filter(other -> agree(setting, file, other)).count()
                > memberCount / 2) {
          result = result.withSetting(setting.key(), file.getText(setting));
        }
      }
    }
    return result;
  }

  /** Applies an operator's change, or throws an INVALID {@link TwofoldException}. */
  public ClusterState changeSetting(ClusterState state, String key, String value) {
    List<String> keys = replicated.stream().map(Setting::key).toList();
    if (!keys.contains(key)) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          "'%s' is not a cluster-wide setting; expected %s, %s or one of %s"
              .formatted(key, ReplicaCount.KEY, LeaderZones.KEY, keys));
    }
    try {
      Settings.DEFAULTS.with(key, value).validate(replicated);
    } catch (IllegalArgumentException e) {
      throw TwofoldException.invalid(ErrorCode.MALFORMED, String.valueOf(e.getMessage()));
    }
    return state.withSetting(key, value);
  }

  /** Describes each value in a node's file that is not in effect. */
  public List<String> listContradictions(Settings file, ClusterState state) {
    List<String> texts = new ArrayList<>();
    for (Setting<?> setting : replicated) {
      boolean isIgnored =
          file.overrides().containsKey(setting.key()) && !agree(setting, file, state.settings());
      if (isIgnored || !state.hasSetting(setting)) {
        texts.add(
            "%s is %s in its file, which has no effect; the cluster's value is %s, and `twofold cluster set` changes it"
                .formatted(
                    setting.key(),
                    file.getText(setting),
                    state.hasSetting(setting) ? state.settings().getText(setting) : "not set"));
      }
    }
    return texts;
  }

  private static boolean agree(Setting<?> setting, Settings first, Settings second) {
    return first.get(setting).equals(second.get(setting));
  }
}
