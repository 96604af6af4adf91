package io.twofold.mongodb;

import com.mongodb.ErrorCategory;
import com.mongodb.MongoWriteException;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.UpdateOptions;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.conversions.Bson;

/**
 * The documents in {@link Registration#COLLECTION} whose _id is a prefix and a collection's name.
 * Their {@code collectionId} rises with each attachment, and so fences the writes for earlier ones.
 */
record CollectionMarkers(MongoCollection<BsonDocument> metadata) {
  static final String COLLECTION_ID = "collectionId";

  static String getName(String prefix, BsonDocument marker) {
    return marker.getString(RecordFormat.ID).getValue().substring(prefix.length());
  }

  List<BsonDocument> listMarkers(String prefix, Bson condition) {
    return metadata
        .find(Filters.and(Filters.regex(RecordFormat.ID, "^" + prefix), condition))
        .into(new ArrayList<>());
  }

  /**
   * Creates or updates a marker. Returns false if its {@code collectionId} is {@code endId} or
   * higher.
   */
  boolean tryUpdateBelow(String markerId, int endId, Bson update) {
    Bson filter = Filters.and(Filters.eq(markerId), Filters.not(Filters.gte(COLLECTION_ID, endId)));
    try {
      metadata.updateOne(filter, update, new UpdateOptions().upsert(true));
      return true;
    } catch (MongoWriteException e) {
      if (e.getError().getCategory() != ErrorCategory.DUPLICATE_KEY) {
        throw e;
      }
      // A concurrent insert may have a lower id.
      return metadata.updateOne(filter, update).getMatchedCount() > 0;
    }
  }
}
