package io.twofold.mongodb;

import java.util.HashMap;
import java.util.Map;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;

/** The records of one collection and the fences of some shards, by _id, at one cluster time. */
record FetchedRecords(
    Map<BsonValue, RawBsonDocument> records, Map<BsonValue, Long> fences, long clusterTime) {
  /** {@code cursor} is that of an aggregation with {@link FencingTokens#createReadStages}. */
  static FetchedRecords decode(BsonDocument cursor) {
    Map<BsonValue, RawBsonDocument> records = new HashMap<>();
    Map<BsonValue, Long> fences = new HashMap<>();
    for (BsonValue value : cursor.getArray("firstBatch")) {
      RawBsonDocument result = (RawBsonDocument) value;
      BsonValue id = result.get(RecordFormat.ID);
      if (id != null) {
        records.put(DocumentIds.normalizeId(id), result);
      } else {
        fences.put(result.getString(FencingTokens.FENCE_ID), FencingTokens.decodeFence(result));
      }
    }
    return new FetchedRecords(records, fences, cursor.getTimestamp("atClusterTime").getValue());
  }

  long getFence(BsonValue fenceId) {
    return fences.getOrDefault(fenceId, FencingTokens.MISSING);
  }
}
