package io.twofold.runtime;

import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The configured overrides of {@link Setting} defaults. Read each once, not on a hot path. */
public record Settings(Map<String, String> overrides) {
  public static final Settings DEFAULTS = new Settings(Map.of());

  public Settings {
    overrides = Collections.unmodifiableMap(new TreeMap<>(overrides));
  }

  public String getText(Setting<?> setting) {
    return overrides.getOrDefault(setting.key(), setting.defaultValue());
  }

  public <T> T get(Setting<T> setting) {
    String text = getText(setting);
    try {
      return setting.parser().apply(text);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "invalid value '%s' for setting %s: %s".formatted(text, setting.key(), e.getMessage()),
          e);
    }
  }

  public Settings with(String key, String value) {
    Map<String, String> changed = new TreeMap<>(overrides);
    changed.put(key, value);
    return new Settings(changed);
  }

  /**
   * Throws {@link IllegalArgumentException}, naming the key, for an unknown or invalid override.
   */
  public void validate(Collection<Setting<?>> knownSettings) {
    Set<String> unknownKeys = new TreeSet<>(overrides.keySet());
    for (Setting<?> setting : knownSettings) {
      unknownKeys.remove(setting.key());
      get(setting);
    }
    if (!unknownKeys.isEmpty()) {
      throw new IllegalArgumentException("unknown setting " + String.join(", ", unknownKeys));
    }
  }
}
