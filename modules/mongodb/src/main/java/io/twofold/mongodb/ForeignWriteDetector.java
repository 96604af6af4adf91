package io.twofold.mongodb;

import static java.util.Objects.requireNonNull;

import com.mongodb.MongoException;
import com.mongodb.MongoTimeoutException;
import com.mongodb.client.ChangeStreamIterable;
import com.mongodb.client.MongoChangeStreamCursor;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Aggregates;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Projections;
import com.mongodb.client.model.UpdateOptions;
import com.mongodb.client.model.Updates;
import com.mongodb.client.model.changestream.ChangeStreamDocument;
import io.twofold.mongodb.Registration.ManagedCollection;
import io.twofold.mongodb.bson.BsonToJson;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.bson.BsonDocument;
import org.bson.BsonNull;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;
import org.bson.conversions.Bson;
import org.jspecify.annotations.Nullable;

/**
 * Follows a database's change stream for the writes that pass the validator: deletes, and those
 * that bypass it outside a transaction. Every node does so. They share two kinds of documents in
 * {@link Registration#COLLECTION}. Thread-safe.
 *
 * <ul>
 *   <li>{@code {_id: "changeStream", catalogVersion, startTime, token}} is a position up to which
 *       all writes are recorded.
 *   <li>{@code {_id: "changed/NAME", collectionId, time, documentId, accepted}} is the latest write
 *       to a collection. It stops that until an operator sets {@code accepted}.
 * </ul>
 */
final class ForeignWriteDetector {
  private static final Bson POSITION_FILTER = Filters.eq("changeStream");
  private static final String FINDING_PREFIX = "changed/";
  private static final int CHANGE_STREAM_HISTORY_LOST = 286;
  private static final List<String> REMOVAL_TYPES = List.of("drop", "rename");
  private static final int MAX_EVENT_COUNT = 10_000;
  private static final int MAX_TIMEOUT_FACTOR = 256;
  private static final long SAVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final MongoConnection connection;
  private final MongoCollection<BsonDocument> metadata;
  private final Runnable onCollectionRemoved;
  private @Nullable MongoChangeStreamCursor<ChangeStreamDocument<BsonDocument>> cursor;
  private volatile @Nullable Registration cursorRegistration;

  /** The fence update of the latest flush with deletions, whose events follow it. */
  private @Nullable ChangeStreamDocument<BsonDocument> lastFlush;

  private long lastSaveNanos = System.nanoTime();

  /** Grows while the stream times out, since it reports no progress through a long oplog. */
  private int timeoutFactor = 1;

  /** Runs {@code onCollectionRemoved} after any drop or rename in the database, Twofold's too. */
  ForeignWriteDetector(MongoConnection connection, Runnable onCollectionRemoved) {
    this.onCollectionRemoved = onCollectionRemoved;
    this.connection = connection;
    this.metadata = Registration.getCollection(connection);
  }

  /**
   * Precedes a change of the registration, so that no node saves a position that skips a new
   * collection.
   */
  void prepareCatalog(long catalogVersion) {
    metadata.updateOne(
        POSITION_FILTER,
        Updates.combine(
            Updates.max("catalogVersion", catalogVersion),
            Updates.setOnInsert("startTime", connection.readClusterTime())),
        new UpdateOptions().upsert(true));
  }

  /**
   * Records a write, unless a later one is known. Null stands for an unknown {@code documentId}.
   */
  void recordWrite(
      ManagedCollection collection, @Nullable BsonValue documentId, BsonTimestamp time) {
    Bson filter = Filters.eq(FINDING_PREFIX + collection.name());
    metadata.updateOne(
        filter, Updates.setOnInsert("time", new BsonTimestamp()), new UpdateOptions().upsert(true));
    metadata.updateOne(
        Filters.and(filter, Filters.lt("time", time)),
        Updates.combine(
            Updates.set("collectionId", collection.id()),
            Updates.set("time", time),
            Updates.set("documentId", documentId == null ? BsonNull.VALUE : documentId),
            Updates.set("accepted", false)));
  }

  /** Reads the stream to its end, and describes each stopped collection, by its id. */
  synchronized Map<Integer, String> findWrites(Registration registration) {
    try {
      if (cursor == null || !registration.equals(cursorRegistration)) {
        reopenStream(registration);
      } else {
        readEvents(cursor, registration);
      }
    } catch (RuntimeException e) {
      closeStream();
      throw e;
    }
    Map<Integer, String> problems = new HashMap<>();
    Bson isOpen =
        Filters.and(
            Filters.regex(RecordFormat.ID, "^" + FINDING_PREFIX), Filters.eq("accepted", false));
    for (BsonDocument finding : metadata.find(isOpen)) {
      for (ManagedCollection collection : registration.collections()) {
        if (collection.id() == finding.getNumber("collectionId").intValue()) {
          problems.put(
              collection.id(), describeFinding(collection.name(), finding.get("documentId")));
        }
      }
    }
    return problems;
  }

  /**
   * Makes the next call start from the saved position, since the database may have been replaced.
   */
  void requestRestart() {
    cursorRegistration = null;
  }

  private void closeStream() {
    if (cursor != null) {
      cursor.close();
      cursor = null;
    }
  }

  private static String describeFinding(String name, @Nullable BsonValue documentId) {
    String cause =
        documentId == null || documentId.isNull()
            ? "the oplog no longer shows whether another program has changed collection " + name
            : "another program has changed or deleted document %.200s of collection %s"
                .formatted(BsonToJson.format(documentId), name);
    return "%s; check its contents, then run db.getCollection('%s').updateOne({_id: '%s'}, {$set: {accepted: true}})"
        .formatted(cause, Registration.COLLECTION, FINDING_PREFIX + name);
  }

  private void reopenStream(Registration registration) {
    closeStream();
    BsonDocument position = metadata.find(POSITION_FILTER).first();
    if (position == null) {
      skipToPresent(registration);
      return;
    }
    long timeoutMs =
        timeoutFactor * requireNonNull(connection.database().getTimeout(TimeUnit.MILLISECONDS));
    ChangeStreamIterable<BsonDocument> stream =
        connection
            .database()
            .withTimeout(timeoutMs, TimeUnit.MILLISECONDS)
            .watch(createPipeline(registration), BsonDocument.class)
            .maxAwaitTime(1, TimeUnit.MILLISECONDS);
    try {
      cursor =
          position.get("token") instanceof BsonDocument token
              ? stream.startAfter(token).cursor()
              : stream.startAtOperationTime(position.getTimestamp("startTime")).cursor();
      cursorRegistration = registration;
      readEvents(cursor, registration);
    } catch (MongoException e) {
      if (e.getCode() == CHANGE_STREAM_HISTORY_LOST) {
        skipToPresent(registration);
        return;
      }
      timeoutFactor =
          e instanceof MongoTimeoutException ? Math.min(2 * timeoutFactor, MAX_TIMEOUT_FACTOR) : 1;
      throw e;
    }
    if (timeoutFactor > 1) {
      savePosition(cursor, registration);
      closeStream();
      timeoutFactor = 1;
    }
  }

  /** Stops every collection, because any may have lost documents in the gap (R26). */
  private void skipToPresent(Registration registration) {
    closeStream();
    BsonTimestamp now = connection.readClusterTime();
    registration.collections().forEach(collection -> recordWrite(collection, null, now));
    prepareCatalog(registration.catalogVersion());
    metadata.updateOne(
        createPositionFilter(registration),
        Updates.combine(Updates.set("startTime", now), Updates.unset("token")));
  }

  private void readEvents(
      MongoChangeStreamCursor<ChangeStreamDocument<BsonDocument>> stream,
      Registration registration) {
    Map<String, ChangeStreamDocument<BsonDocument>> latestByName = new HashMap<>();
    int foreignCount = 0;
    ChangeStreamDocument<BsonDocument> event;
    while (foreignCount < MAX_EVENT_COUNT && (event = stream.tryNext()) != null) {
      String name = requireNonNull(event.getNamespace()).getCollectionName();
      if (REMOVAL_TYPES.contains(event.getOperationTypeString())) {
        onCollectionRemoved.run();
      } else if (name.equals(Registration.COLLECTION)) {
        lastFlush = event;
      } else if (!isInLastFlush(event) && isAfterStart(event, registration.getCollection(name))) {
        latestByName.put(name, event);
        foreignCount++;
      }
    }
    latestByName.forEach(
        (name, latest) ->
            recordWrite(
                registration.getCollection(name),
                requireNonNull(latest.getDocumentKey()).get(RecordFormat.ID),
                requireNonNull(latest.getClusterTime())));
    if (foreignCount < MAX_EVENT_COUNT && System.nanoTime() - lastSaveNanos > SAVE_INTERVAL_NANOS) {
      savePosition(stream, registration);
    }
  }

  private boolean isInLastFlush(ChangeStreamDocument<BsonDocument> event) {
    return lastFlush != null
        && event.getTxnNumber() != null
        && event.getTxnNumber().equals(lastFlush.getTxnNumber())
        && Objects.equals(event.getLsid(), lastFlush.getLsid());
  }

  private static boolean isAfterStart(
      ChangeStreamDocument<BsonDocument> event, ManagedCollection collection) {
    return requireNonNull(event.getClusterTime()).getValue() > collection.startTime();
  }

  private void savePosition(MongoChangeStreamCursor<?> stream, Registration registration) {
    metadata.updateOne(
        createPositionFilter(registration), Updates.set("token", stream.getResumeToken()));
    lastSaveNanos = System.nanoTime();
  }

  private static Bson createPositionFilter(Registration registration) {
    return Filters.and(
        POSITION_FILTER, Filters.lte("catalogVersion", registration.catalogVersion()));
  }

  private static List<Bson> createPipeline(Registration registration) {
    Bson isDeletingFlush =
        Filters.and(
            Filters.eq("ns.coll", Registration.COLLECTION),
            Filters.exists("updateDescription.updatedFields." + Fences.DELETION_FENCE));
    // The server would apply a plain filter to the oplog, where a retryable write has the field
    // too.
    Bson isOutsideTransaction =
        BsonDocument.parse("{$expr: {$eq: [{$type: {$getField: 'txnNumber'}}, 'missing']}}");
    Bson mayBeForeign =
        Filters.and(
            Filters.in(
                "ns.coll",
                registration.collections().stream().map(ManagedCollection::name).toList()),
            Filters.or(
                Filters.eq("operationType", "delete"),
                Filters.and(
                    Filters.in("operationType", "insert", "update", "replace"),
                    isOutsideTransaction)));
    return List.of(
        Aggregates.match(
            Filters.or(isDeletingFlush, mayBeForeign, Filters.in("operationType", REMOVAL_TYPES))),
        Aggregates.project(
            Projections.include(
                "operationType", "ns", "documentKey", "clusterTime", "lsid", "txnNumber")));
  }
}
