package io.twofold.server.json;

import io.twofold.model.ClusterChange;
import java.util.List;

/** Reads a change of a cluster-wide setting, such as <code>{"replicas": 5}</code>. */
public final class SettingJson {
  private SettingJson() {}

  public static ClusterChange readChange(JsonInput input) {
    JsonFields fields = input.asObject();
    List<String> keys = fields.listNames();
    if (keys.size() != 1) {
      throw JsonInput.malformed("expected one field, named for the setting, got " + keys.size());
    }
    JsonInput value = fields.get(keys.getFirst());
    return new ClusterChange.SetSetting(
        keys.getFirst(), value.isInteger() ? value.getSourceText() : value.asString());
  }
}
