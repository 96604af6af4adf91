package io.twofold.mongodb;

import static java.util.Objects.requireNonNull;

import com.mongodb.MongoException;
import com.mongodb.MongoNamespace;
import com.mongodb.MongoTimeoutException;
import com.mongodb.ReadPreference;
import com.mongodb.WriteConcern;
import com.mongodb.client.MongoChangeStreamCursor;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Aggregates;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Projections;
import com.mongodb.client.model.UpdateOptions;
import com.mongodb.client.model.Updates;
import com.mongodb.client.model.changestream.ChangeStreamDocument;
import com.mongodb.client.model.changestream.OperationType;
import io.twofold.model.TwofoldException;
import io.twofold.mongodb.Registration.ManagedCollection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonNull;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;
import org.bson.conversions.Bson;
import org.jspecify.annotations.Nullable;

/**
 * Follows a database's change stream, and records as {@link ForeignWriteLog} all writes but those
 * of flushes. A flush is a transaction that starts by raising a fence. The server omits the
 * sessions that the fences name, so only a new or a much earlier leader's flushes are sent.
 *
 * <p>Every node does so. They share {@code {_id: "changeStream", catalogVersion, checkedTime}} in
 * {@link Registration#COLLECTION}: all writes up to that time are recorded. Thread-safe.
 */
final class ForeignWriteDetector {
  private static final Bson POSITION_FILTER = Filters.eq("changeStream");
  private static final String CHECKED_TIME = "checkedTime";

  /** The errors that no retry passes: a lost history, and two for an event that is too large. */
  private static final Set<Integer> GAP_ERROR_CODES = Set.of(286, 10334, 16490);

  private static final int HISTORY_LOST = 286;

  /** The driver draws a secondary for each attempt. */
  private static final int MAX_SECONDARY_ATTEMPT_COUNT = 16;

  private static final List<String> DEFINITION_CHANGE_TYPES = List.of("drop", "rename", "modify");
  private static final List<String> INDEX_CHANGE_TYPES = List.of("createIndexes", "dropIndexes");
  private static final int MAX_EVENT_COUNT = 10_000;
  private static final int MAX_TIMEOUT_FACTOR = 256;
  private static final int POLLS_PER_OPLOG_WRITE = 20;

  /** Shorter than an initial sync, so that the oplog of a new member has the saved position. */
  private static final long SAVE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /**
   * The foreign write log has each write to {@code registration}'s collections up to {@code time}.
   */
  private record Position(Registration registration, long time) {
    boolean covers(Registration required, long requiredTime) {
      return registration.catalogVersion() >= required.catalogVersion() && time >= requiredTime;
    }
  }

  private final MongoConnection connection;
  private final Executor executor;
  private final Supplier<MongoCollection<BsonDocument>> metadata;
  private final ForeignWriteLog foreignWriteLog;
  private final WriteTimeQueue writeTimes;
  private final Runnable onDefinitionChanged;
  private final Consumer<Registration> onIndexesChanged;
  private final AtomicBoolean isRestartRequested = new AtomicBoolean();

  /** Runs the polls, which alone change the fields below. */
  private final SharedPolls polls = new SharedPolls();

  /** Each poll serves the calls of {@link #refreshForeignWriteLog} that preceded its start. */
  private final AtomicLong refreshRequestCount = new AtomicLong();

  private volatile long servedRefreshCount;

  private volatile @Nullable Position position;

  /** Outlasts a restart, and replaces a saved position that the oplog lacks. */
  private @Nullable Position lastChecked;

  private @Nullable MongoChangeStreamCursor<ChangeStreamDocument<BsonDocument>> cursor;

  /** The fence update of the cursor's latest flush, whose other events follow it. */
  private @Nullable ChangeStreamDocument<BsonDocument> lastFlush;

  /** The event that the cursor has returned after a full batch, and that starts the next one. */
  private @Nullable ChangeStreamDocument<BsonDocument> deferredEvent;

  private CompletableFuture<?> lastSave = CompletableFuture.allOf();
  private volatile long lastSaveNanos = System.nanoTime() - SAVE_INTERVAL_NANOS;

  /** Grows while the stream times out, since it reports no progress through a long oplog. */
  private int timeoutFactor = 1;

  /**
   * Runs {@code onDefinitionChanged} after any drop, rename or collMod in the database, Twofold's
   * too, and {@code onIndexesChanged} whenever an index may have been created or dropped.
   */
  ForeignWriteDetector(
      MongoConnection connection,
      ForeignWriteLog foreignWriteLog,
      Runnable onDefinitionChanged,
      Consumer<Registration> onIndexesChanged,
      Executor executor) {
    this.executor = executor;
    this.writeTimes = new WriteTimeQueue(connection, executor);
    this.onIndexesChanged = onIndexesChanged;
    this.onDefinitionChanged = onDefinitionChanged;
    this.connection = connection;
    this.foreignWriteLog = foreignWriteLog;
    this.metadata = () -> Registration.getCollection(connection);
  }

  /**
   * Precedes a change of the registration, so that no node saves a position that skips a new
   * collection.
   */
  void prepareCatalog(long catalogVersion) {
    metadata
        .get()
        .updateOne(
            POSITION_FILTER,
            Updates.combine(
                Updates.max("catalogVersion", catalogVersion),
                Updates.setOnInsert(CHECKED_TIME, connection.readClusterTime())),
            new UpdateOptions().upsert(true));
  }

  /** Returns those of {@code collectionIds} whose changed documents have new write times. */
  Set<Integer> selectResumable(Set<Integer> collectionIds) {
    return writeTimes.selectFinished(collectionIds);
  }

  /** Reads the stream to its end, and reloads the foreign write log. */
  void refreshForeignWriteLog(Registration registration) {
    long requestNumber = refreshRequestCount.incrementAndGet();
    polls.pollUnless(
        () -> servedRefreshCount >= requestNumber && hasChecked(registration, 0),
        () -> pollAndReload(registration));
  }

  private void pollAndReload(Registration registration) {
    long requestCount = refreshRequestCount.get();
    pollStream(registration);
    if (requestCount > servedRefreshCount) {
      foreignWriteLog.reload();
      servedRefreshCount = requestCount;
    }
  }

  /**
   * Returns once the foreign write log has each write up to {@code clusterTime}. Callers share
   * polls.
   */
  void awaitForeignWriteLog(Registration registration, long clusterTime) {
    long deadlineNanos =
        System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(connection.getTimeoutMs());
    for (int pollCount = 1; !hasChecked(registration, clusterTime); pollCount++) {
      if (System.nanoTime() - deadlineNanos > 0) {
        // The cursor may be on a former primary.
        requestRestart();
        throw TwofoldException.unavailable("its change stream is behind its data");
      }
      if (pollCount % POLLS_PER_OPLOG_WRITE == 0) {
        // The stream's time advances only with majority-committed oplog entries.
        metadata.get().updateOne(POSITION_FILTER, Updates.inc("writeCount", 1L));
      }
      polls.pollUnless(
          () -> hasChecked(registration, clusterTime), () -> pollAndReload(registration));
    }
  }

  /**
   * Makes the next call start from the saved position, since the database may have been replaced.
   */
  void requestRestart() {
    isRestartRequested.set(true);
  }

  private boolean hasChecked(Registration registration, long clusterTime) {
    Position current = position;
    return current != null && current.covers(registration, clusterTime);
  }

  private void pollStream(Registration registration) {
    boolean isRestart = isRestartRequested.getAndSet(false) || !hasChecked(registration, 0);
    try {
      if (isRestart) {
        loadPosition(registration);
      }
      readEvents(requireNonNull(position), ReadPreference.primary());
    } catch (RuntimeException e) {
      position = null;
      closeStream();
      timeoutFactor =
          e instanceof MongoTimeoutException ? Math.min(2 * timeoutFactor, MAX_TIMEOUT_FACTOR) : 1;
      if (!isRestart
          || !(e instanceof MongoException error)
          || !GAP_ERROR_CODES.contains(error.getCode())) {
        throw e;
      }
      if (lastChecked != null) {
        savePosition(lastChecked, MongoConnection.WRITE_CONCERN);
        lastChecked = null;
        pollStream(registration);
      } else if (error.getCode() != HISTORY_LOST || !tryReadFromSecondary(registration)) {
        skipToPresent(registration);
      }
    }
  }

  /**
   * A new member's oplog starts at its initial sync, so another may have the saved position. Every
   * member's stream has the same, majority-committed events.
   */
  private boolean tryReadFromSecondary(Registration registration) {
    BsonDocument hello = connection.runAdminCommand(new BsonDocument("hello", new BsonInt32(1)));
    int secondaryCount =
        hello.getArray("hosts").size() + hello.getArray("passives", new BsonArray()).size() - 1;
    for (int attempt = 0; secondaryCount > 0 && attempt < MAX_SECONDARY_ATTEMPT_COUNT; attempt++) {
      try {
        loadPosition(registration);
        do {
          readEvents(requireNonNull(position), ReadPreference.secondary());
        } while (deferredEvent != null);
        savePosition(requireNonNull(position), MongoConnection.WRITE_CONCERN);
        return true;
      } catch (MongoException e) {
        position = null;
        if (e instanceof MongoTimeoutException) {
          // The URL may hide the secondaries, and their oplogs may be long.
          return false;
        } else if (!GAP_ERROR_CODES.contains(e.getCode())) {
          throw e;
        }
      } finally {
        closeStream();
      }
    }
    return false;
  }

  private void closeStream() {
    if (cursor != null) {
      cursor.close();
      cursor = null;
    }
    lastFlush = null;
    deferredEvent = null;
  }

  private void loadPosition(Registration registration) {
    closeStream();
    BsonDocument saved = metadata.get().find(POSITION_FILTER).first();
    Position loaded =
        saved != null && saved.get(CHECKED_TIME) instanceof BsonTimestamp time
            ? new Position(registration, time.getValue())
            : skipToPresent(registration);
    foreignWriteLog.reload();
    onIndexesChanged.accept(registration);
    position = loaded;
  }

  /** Stops every collection, because any may have lost documents in the gap (R26). */
  private Position skipToPresent(Registration registration) {
    BsonTimestamp now = connection.readClusterTime();
    registration
        .collections()
        .forEach(collection -> foreignWriteLog.recordWrite(collection, null, now));
    prepareCatalog(registration.catalogVersion());
    Position present = new Position(registration, now.getValue());
    savePosition(present, MongoConnection.WRITE_CONCERN);
    return present;
  }

  private void readEvents(Position start, ReadPreference member) {
    Registration registration = start.registration;
    if (cursor == null) {
      cursor =
          connection
              .database()
              .withTimeout(timeoutFactor * connection.getTimeoutMs(), TimeUnit.MILLISECONDS)
              .withReadPreference(member)
              .watch(createPipeline(registration), BsonDocument.class)
              .showExpandedEvents(true)
              .maxAwaitTime(1, TimeUnit.MILLISECONDS)
              .startAtOperationTime(new BsonTimestamp(start.time))
              .cursor();
    }
    Map<String, ChangeStreamDocument<BsonDocument>> latestByName = new HashMap<>();
    Map<String, WrittenIds> idsByName = new HashMap<>();
    Map<String, List<BsonValue>> remainingIdsByName = new HashMap<>();
    int foreignCount = 0;
    boolean hasIndexChange = false;
    long previousTime = 0;
    ChangeStreamDocument<BsonDocument> event =
        deferredEvent != null ? deferredEvent : cursor.tryNext();
    for (; event != null; event = cursor.tryNext()) {
      String name = requireNonNull(event.getNamespace()).getCollectionName();
      long time = requireNonNull(event.getClusterTime()).getValue();
      // A finding ignores further writes with its own time, so a batch must not split a
      // transaction.
      if (foreignCount >= MAX_EVENT_COUNT && time > previousTime) {
        break;
      }
      previousTime = time;
      if (DEFINITION_CHANGE_TYPES.contains(event.getOperationTypeString())) {
        onDefinitionChanged.run();
        foreignCount += time > start.time ? recordRename(registration, event) : 0;
      } else if (INDEX_CHANGE_TYPES.contains(event.getOperationTypeString())) {
        hasIndexChange = true;
      } else if (name.equals(Registration.COLLECTION)) {
        lastFlush = event.getTxnNumber() != null ? event : lastFlush;
      } else if (!isInLastFlush(event)
          && time > Math.max(start.time, registration.getCollection(name).startTime())) {
        latestByName.put(name, event);
        BsonValue id = requireNonNull(event.getDocumentKey()).get(RecordFormat.ID, BsonNull.VALUE);
        idsByName
            .computeIfAbsent(name, _ -> new WrittenIds())
            .addId(id, event.getOperationType() == OperationType.DELETE);
        if (event.getOperationType() != OperationType.DELETE) {
          remainingIdsByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(id);
        }
        foreignCount++;
      }
    }
    deferredEvent = event;
    latestByName.forEach(
        (name, latest) -> {
          ManagedCollection collection = registration.getCollection(name);
          BsonValue documentId = requireNonNull(latest.getDocumentKey()).get(RecordFormat.ID);
          BsonTimestamp time = requireNonNull(latest.getClusterTime());
          WrittenIds ids = requireNonNull(idsByName.get(name));
          foreignWriteLog.recordRepair(connection.database(), collection, ids, time);
          foreignWriteLog.recordWrites(collection, documentId, ids.getAll(), time);
          writeTimes.addWrites(collection, remainingIdsByName.getOrDefault(name, List.of()), time);
        });
    if (hasIndexChange) {
      onIndexesChanged.accept(registration);
    }
    if (foreignCount > 0) {
      foreignWriteLog.reload();
    }
    if (event == null) {
      advancePosition(
          new Position(registration, decodeTime(requireNonNull(cursor.getResumeToken()))));
    }
  }

  /**
   * Stops each collection that a rename names, since the stream omits the writes under its other
   * name. Returns their count.
   */
  private int recordRename(Registration registration, ChangeStreamDocument<BsonDocument> event) {
    MongoNamespace destination = event.getDestinationNamespace();
    if (destination == null) {
      return 0;
    }
    List<MongoNamespace> namespaces = List.of(requireNonNull(event.getNamespace()), destination);
    BsonTimestamp time = requireNonNull(event.getClusterTime());
    String databaseName = connection.database().getName();
    List<ManagedCollection> renamed =
        registration.collections().stream()
            .filter(each -> namespaces.contains(new MongoNamespace(databaseName, each.name())))
            .filter(each -> time.getValue() > each.startTime())
            .toList();
    renamed.forEach(collection -> foreignWriteLog.recordWrite(collection, null, time));
    return renamed.size();
  }

  /** Follows the end of the stream, which is never inside a transaction. */
  private void advancePosition(Position end) {
    position = end;
    lastChecked = end;
    // The loss of a saved position only repeats a part of the stream.
    Runnable save = () -> savePosition(end, WriteConcern.W1.withJournal(false));
    // After a crash, another node must read the writes whose times have not been raised.
    boolean isSavable = writeTimes.pollIsEmpty();
    if (isSavable && timeoutFactor > 1) {
      save.run();
    } else if (isSavable
        && System.nanoTime() - lastSaveNanos > SAVE_INTERVAL_NANOS
        && lastSave.isDone()) {
      // Reads wait for this poll, and the server queues a write behind the flushes.
      lastSave = CompletableFuture.runAsync(save, executor);
    }
    if (timeoutFactor > 1 || lastFlush != null) {
      // The next cursor has the normal timeout, and omits the new leader's session.
      closeStream();
      timeoutFactor = 1;
    }
  }

  /** A resume token is hexadecimal, and starts with the type byte 0x82 and a cluster time. */
  private static long decodeTime(BsonDocument resumeToken) {
    return Long.parseUnsignedLong(resumeToken.getString("_data").getValue(), 2, 18, 16);
  }

  private boolean isInLastFlush(ChangeStreamDocument<BsonDocument> event) {
    return lastFlush != null
        && Objects.equals(event.getTxnNumber(), lastFlush.getTxnNumber())
        && Objects.equals(event.getLsid(), lastFlush.getLsid());
  }

  private void savePosition(Position end, WriteConcern writeConcern) {
    metadata
        .get()
        .withWriteConcern(writeConcern)
        .updateOne(
            Filters.and(
                POSITION_FILTER, Filters.lte("catalogVersion", end.registration.catalogVersion())),
            Updates.max(CHECKED_TIME, new BsonTimestamp(end.time)));
    lastSaveNanos = System.nanoTime();
  }

  private List<Bson> createPipeline(Registration registration) {
    Bson isFenceUpdate =
        Filters.and(
            Filters.eq("ns.coll", Registration.COLLECTION),
            Filters.regex("documentKey._id", FencingTokens.ID_PATTERN));
    Bson isWrite =
        Filters.and(
            Filters.in(
                "ns.coll",
                registration.collections().stream().map(ManagedCollection::name).toList()),
            Filters.or(
                Filters.in("operationType", "insert", "update", "replace", "delete"),
                Filters.in("operationType", INDEX_CHANGE_TYPES)));
    return List.of(
        Aggregates.match(
            Filters.and(
                Filters.nin("lsid.id", new FencingTokens(metadata).readSessionIds()),
                Filters.or(
                    isFenceUpdate, isWrite, Filters.in("operationType", DEFINITION_CHANGE_TYPES)))),
        Aggregates.project(
            Projections.include(
                "operationType", "ns", "to", "documentKey", "clusterTime", "lsid", "txnNumber")));
  }
}
