package io.twofold.server.json;

import io.twofold.model.Value;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads the fields of one JSON object. An optional field that is null counts as absent. */
public final class JsonFields {
  private final String objectName;
  private final Map<String, JsonInput> fields;

  JsonFields(String objectName, Map<String, JsonInput> fields) {
    this.objectName = objectName;
    this.fields = fields;
  }

  /** Returns the same fields under another name in error messages. */
  JsonFields withName(String name) {
    return new JsonFields(name, fields);
  }

  /** Throws if the object has a field that is not among {@code names}. */
  public JsonFields allowOnly(String... names) {
    List<String> allowedNames = Arrays.asList(names);
    for (String name : fields.keySet()) {
      if (!allowedNames.contains(name)) {
        throw JsonInput.malformed(
            "unknown field "
                + JsonInput.abbreviate(name)
                + "; expected only "
                + String.join(", ", names));
      }
    }
    return this;
  }

  List<String> listNames() {
    return List.copyOf(fields.keySet());
  }

  public JsonInput get(String name) {
    JsonInput value = fields.get(name);
    if (value == null) {
      throw JsonInput.malformed(objectName + " needs the field " + name);
    }
    return value;
  }

  public Optional<JsonInput> find(String name) {
    return findAllowingNull(name).filter(value -> !value.isNull());
  }

  /** Like {@link #find}, for a field in which null is a value. */
  public Optional<JsonInput> findAllowingNull(String name) {
    return Optional.ofNullable(fields.get(name));
  }

  public String getString(String name) {
    return get(name).asString();
  }

  public @Nullable String getStringOrNull(String name) {
    return find(name).map(JsonInput::asString).orElse(null);
  }

  public String getStringOrEmpty(String name) {
    return find(name).map(JsonInput::asString).orElse("");
  }

  public boolean getBooleanOrFalse(String name) {
    return find(name).map(JsonInput::asBoolean).orElse(false);
  }

  public int getIntOrZero(String name) {
    return find(name).map(JsonInput::asNonNegativeInt).orElse(0);
  }

  Map<String, Value> getParameters() {
    return find("parameters").map(JsonInput::asParameters).orElse(Map.of());
  }

  public Map<String, Value> getColumnsOrEmpty(String name) {
    return find(name).map(JsonInput::asColumns).orElse(Map.of());
  }
}
