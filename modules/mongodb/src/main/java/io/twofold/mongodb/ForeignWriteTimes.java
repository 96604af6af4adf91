package io.twofold.mongodb;

import com.mongodb.MongoException;
import com.mongodb.MongoServerException;
import com.mongodb.TransactionOptions;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.UpdateOptions;
import com.mongodb.client.model.Updates;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;
import org.bson.BsonDateTime;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;
import org.bson.conversions.Bson;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the write times of the documents that another program has written, since its write may
 * keep an old one, by which the document would expire. Every node may repeat that. Blocks.
 */
record ForeignWriteTimes(MongoConnection connection) {
  private static final Logger LOG = LoggerFactory.getLogger(ForeignWriteTimes.class);

  /**
   * Has the form of a fence's id. A transaction that starts with its update passes for a flush in
   * the {@link ForeignWriteDetector} of every release.
   */
  private static final String MARKER_ID = "writeTimes/0";

  private static final int BATCH_SIZE = 500;

  /** Covers the writes up to {@code lastWriteTime}. A document without a write time gets none. */
  void raiseWriteTimes(String collectionName, List<BsonValue> ids, BsonTimestamp lastWriteTime) {
    MongoCollection<BsonDocument> collection =
        connection.database().getCollection(collectionName, BsonDocument.class);
    long timeMs = TimeUnit.SECONDS.toMillis(Integer.toUnsignedLong(lastWriteTime.getTime()) + 1);
    try {
      for (List<BsonValue> batch :
          ids.stream().gather(Gatherers.windowFixed(BATCH_SIZE)).toList()) {
        Bson filter =
            Filters.and(
                Filters.in(RecordFormat.ID, batch),
                Filters.lt(RecordFormat.WRITE_TIME_PATH, new BsonDateTime(timeMs)));
        if (collection.countDocuments(filter) > 0) {
          setWriteTimes(collection, filter, Math.max(timeMs, System.currentTimeMillis()));
        }
      }
    } catch (MongoServerException e) {
      if (e.hasErrorLabel(MongoException.TRANSIENT_TRANSACTION_ERROR_LABEL)) {
        throw e;
      }
      // A permanent refusal, as by a capped replacement, must not stop the other collections.
      LOG.warn(
          "Documents of {} that another program has written keep their write times: {}",
          collectionName,
          connection.describeFailure(e));
    }
  }

  private void setWriteTimes(MongoCollection<BsonDocument> collection, Bson filter, long timeMs) {
    try (ClientSession session = connection.client().startSession()) {
      session.withTransaction(
          () -> {
            Registration.getCollection(connection)
                .updateOne(
                    session,
                    Filters.eq(MARKER_ID),
                    Updates.inc("count", 1L),
                    new UpdateOptions().upsert(true));
            return collection.updateMany(
                session,
                filter,
                Updates.set(RecordFormat.WRITE_TIME_PATH, new BsonDateTime(timeMs)),
                new UpdateOptions().bypassDocumentValidation(true));
          },
          TransactionOptions.builder().writeConcern(MongoConnection.WRITE_CONCERN).build());
    }
  }
}
