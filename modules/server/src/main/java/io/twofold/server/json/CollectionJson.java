package io.twofold.server.json;

import io.twofold.model.Catalog;
import io.twofold.model.KeyType;
import io.twofold.model.SchemaChange;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The JSON of collections, and of the requests that create and attach them. */
public final class CollectionJson {
  private static final String KEY_TYPE = "key_type";

  private CollectionJson() {}

  public static SchemaChange.CreateCollection readCreation(JsonInput input) {
    JsonFields fields = input.asObject().allowOnly("name", KEY_TYPE);
    return new SchemaChange.CreateCollection(
        fields.getString("name"), Objects.requireNonNullElse(findKeyType(fields), KeyType.STRING));
  }

  public static SchemaChange readAttachment(String name, JsonInput input) {
    JsonFields fields = input.asObject().allowOnly(KEY_TYPE, "alter");
    return createAttachment(name, findKeyType(fields), fields.getBooleanOrFalse("alter"));
  }

  /** Without options, returns the change that a node of release 0.5.0 also knows. */
  public static SchemaChange createAttachment(
      String name, @Nullable KeyType keyType, boolean mayAlter) {
    return keyType == null && !mayAlter
        ? new SchemaChange.AttachCollection(name)
        : new SchemaChange.AttachCollectionWithOptions(name, keyType, mayAlter);
  }

  public static JsonOutput encodeCollections(Catalog catalog) {
    return JsonOutput.ofObject(
        json ->
            JsonOutput.writeArrayField(
                json,
                "collections",
                catalog.collections().values(),
                CollectionJson::encodeCollection));
  }

  private static JsonOutput encodeCollection(Catalog.DocumentCollection collection) {
    return JsonOutput.ofObject(
        json -> {
          json.writeStringField("name", collection.name());
          if (collection.keyType() != KeyType.STRING) {
            json.writeStringField(KEY_TYPE, collection.keyType().getLabel());
          }
        });
  }

  private static @Nullable KeyType findKeyType(JsonFields fields) {
    String label = fields.getStringOrNull(KEY_TYPE);
    return label == null ? null : KeyType.parseLabel(label);
  }
}
