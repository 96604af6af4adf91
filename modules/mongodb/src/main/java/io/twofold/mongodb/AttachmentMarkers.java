package io.twofold.mongodb;

import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.ReplaceOptions;
import io.twofold.mongodb.Registration.ManagedCollection;
import java.util.function.Supplier;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.BsonString;

/**
 * The documents {@code {_id: "attached/NAME", uuid}} in {@link Registration#COLLECTION}. Each names
 * a collection that has passed the checks of an attachment. A catalog does not tell such a
 * collection from a created one, which must start empty.
 */
record AttachmentMarkers(Supplier<MongoCollection<BsonDocument>> metadata) {
  private static final String UUID = "uuid";

  void add(String name, BsonBinary uuid) {
    metadata
        .get()
        .replaceOne(
            createFilter(name), new BsonDocument(UUID, uuid), new ReplaceOptions().upsert(true));
  }

  void remove(String name) {
    metadata.get().deleteOne(createFilter(name));
  }

  boolean contains(ManagedCollection collection) {
    return metadata
            .get()
            .find(createFilter(collection.name()).append(UUID, collection.uuid()))
            .first()
        != null;
  }

  private static BsonDocument createFilter(String name) {
    return new BsonDocument(RecordFormat.ID, new BsonString("attached/" + name));
  }
}
