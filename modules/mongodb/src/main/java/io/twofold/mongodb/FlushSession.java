package io.twofold.mongodb;

import static io.twofold.document.external.DocumentDatabase.NO_RECORD;
import static java.util.Objects.requireNonNull;

import com.mongodb.ClientSessionOptions;
import com.mongodb.MongoTimeoutException;
import com.mongodb.ReadConcern;
import com.mongodb.TransactionOptions;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.TransactionBody;
import io.twofold.document.external.DocumentDatabase.Write;
import io.twofold.document.external.DocumentDatabase.WriteResult;
import io.twofold.document.store.DocumentKeys;
import io.twofold.model.TwofoldException;
import io.twofold.mongodb.Registration.ManagedCollection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * The MongoDB session in which a node writes one shard. A leader first raises the fence alone,
 * which stores the session's id in it. Its successor can therefore end a transaction that it leaves
 * open, and that would hold the fence for a minute. Thread-safe.
 */
final class FlushSession {
  private static final int DUPLICATE_KEY = 11000;
  private static final BsonDocument ID_PATTERN = BsonDocument.parse("{_id: 1}");

  /**
   * With the read concern {@code majority}, a transaction would see the latest data but report the
   * older majority commit point as its operation time.
   */
  private static final ReadConcern READ_CONCERN = ReadConcern.SNAPSHOT;

  private final MongoConnection connection;
  private final ForeignWriteLog foreignWriteLog;
  private final FlushTimeouts timeouts;
  private MongoClient client;
  private ClientSession session;
  private boolean mayHaveOpenTransaction;

  FlushSession(MongoConnection connection, ForeignWriteLog foreignWriteLog) {
    this.connection = connection;
    this.foreignWriteLog = foreignWriteLog;
    this.timeouts = new FlushTimeouts(connection.getTimeoutMs());
    startSession();
  }

  private void startSession() {
    client = connection.client();
    session = client.startSession(ClientSessionOptions.builder().causallyConsistent(false).build());
  }

  /**
   * Applies {@code writes} and sets the fence to {@code newFence}, if it matches {@code
   * raiseFilter}.
   *
   * @param findForeignWrites describes the collections that are stopped as of a cluster time
   */
  synchronized WriteResult write(
      Map<Integer, ManagedCollection> collections,
      List<Write> writes,
      BsonDocument raiseFilter,
      long newFence,
      long leaderId,
      LongFunction<Map<Integer, String>> findForeignWrites) {
    if (!client.equals(connection.client())) {
      if (!writes.isEmpty()) {
        // The fence must name a session before that opens a transaction.
        throw TwofoldException.unavailable("the connections were replaced after a logout");
      }
      startSession();
    }
    BsonDocument sessionId = session.getServerSession().getIdentifier();
    BulkWrite raise = new BulkWrite(connection.database().getName());
    BsonDocument previousId = writes.isEmpty() ? endOpenTransaction(raiseFilter, sessionId) : null;
    raise.addUpdate(
        Registration.COLLECTION,
        raiseFilter,
        FencingTokens.createRaise(newFence, leaderId, sessionId, previousId));
    if (writes.isEmpty()) {
      BsonDocument command =
          raise.toCommand().append("writeConcern", MongoConnection.WRITE_CONCERN.asDocument());
      // The driver keeps a transaction's deadline in its session, for the next command outside one.
      BsonDocument reply = connection.runAdminCommand(command);
      return isRaised(reply)
          ? new WriteResult.Committed(reply.getTimestamp("operationTime").getValue())
          : new WriteResult.Fenced();
    }
    // The server executes adjacent inserts together, at a fraction of the cost.
    List<Write> ordered =
        writes.stream()
            .sorted(Comparator.comparing(write -> write.expectedVersion() != NO_RECORD))
            .toList();
    mayHaveOpenTransaction = true;
    WriteResult failure =
        runTransaction(
            writes,
            () -> {
              WriteResult result =
                  isRaised(runInSession(raise))
                      ? runWrites(collections, ordered)
                      : new WriteResult.Fenced();
              if (result == null) {
                // From here on, another program's write to these documents waits for the commit.
                result = findStoppedWrite(ordered, findForeignWrites.apply(getOperationTime()));
              }
              if (result != null) {
                session.abortTransaction();
              }
              return result;
            });
    mayHaveOpenTransaction = failure != null;
    return failure != null ? failure : new WriteResult.Committed(getOperationTime());
  }

  private @Nullable WriteResult runTransaction(
      List<Write> writes, TransactionBody<@Nullable WriteResult> body) {
    long timeoutMs = timeouts.getTimeoutMs(writes);
    TransactionOptions options =
        TransactionOptions.builder()
            .readConcern(READ_CONCERN)
            .timeout(timeoutMs, TimeUnit.MILLISECONDS)
            .build();
    try {
      WriteResult failure = session.<@Nullable WriteResult>withTransaction(body, options);
      if (failure == null) {
        timeouts.recordCommit(writes);
      }
      return failure;
    } catch (MongoTimeoutException e) {
      timeouts.recordTimeout(writes);
      throw e;
    }
  }

  /**
   * A replaced leader does not match {@code raiseFilter}, and so spares its successor's session.
   *
   * @return the id of the session that the fence names, unless that is {@code sessionId}
   */
  private @Nullable BsonDocument endOpenTransaction(
      BsonDocument raiseFilter, BsonDocument sessionId) {
    BsonDocument fence =
        Registration.getCollection(connection)
            .withReadConcern(ReadConcern.LOCAL)
            .find(raiseFilter)
            .first();
    if (fence == null || !(fence.get(FencingTokens.SESSION) instanceof BsonDocument previous)) {
      return null;
    }
    if (mayHaveOpenTransaction || !previous.equals(sessionId)) {
      connection.runAdminCommand(
          new BsonDocument("killSessions", new BsonArray(List.of(previous))));
      mayHaveOpenTransaction = false;
    }
    return previous.equals(sessionId) ? null : previous;
  }

  private static boolean isRaised(BsonDocument reply) {
    BsonDocument result =
        ShardReader.getFirstBatch(MongoConnection.requireDurable(reply)).getFirst().asDocument();
    if (result.getNumber("ok").intValue() != 1) {
      throw TwofoldException.unavailable(
          "it rejects the fence: " + result.getString("errmsg").getValue());
    }
    return result.getNumber("n").intValue() == 1;
  }

  /** Returns the first write that has not changed exactly one document, or null. */
  private WriteResult.@Nullable Rejected runWrites(
      Map<Integer, ManagedCollection> collections, List<Write> writes) {
    Write outdated = findOutdatedWrite(collections, writes);
    if (outdated != null) {
      return rejectAsForeign(collections, outdated);
    }
    BulkWrite bulk = new BulkWrite(connection.database().getName());
    writes.forEach(write -> bulk.addWrite(getCollection(collections, write), write));
    for (BsonValue value : ShardReader.getFirstBatch(runInSession(bulk))) {
      BsonDocument result = value.asDocument();
      Write write = writes.get(result.getNumber("idx").intValue());
      if (result.getNumber("ok").intValue() != 1 && !isDuplicateId(result)) {
        return new WriteResult.Rejected(
            write,
            DryRunner.shortenMessage(result.getString("errmsg").getValue()),
            !DryRunner.TRANSIENT_ERROR_CODES.contains(result.getNumber("code").intValue()));
      }
      if (result.getNumber("n").intValue() != 1) {
        return rejectAsForeign(collections, write);
      }
    }
    return null;
  }

  /**
   * Returns a write whose record lacks its expected version, or null. The transaction's writes fail
   * with a conflict if a record changes after this read, which has their snapshot.
   */
  private @Nullable Write findOutdatedWrite(
      Map<Integer, ManagedCollection> collections, List<Write> writes) {
    Map<ManagedCollection, Map<BsonValue, Write>> groups = new LinkedHashMap<>();
    for (Write write : writes) {
      if (write.expectedVersion() != NO_RECORD) {
        groups
            .computeIfAbsent(getCollection(collections, write), _ -> new LinkedHashMap<>())
            .put(toId(collections, write), write);
      }
    }
    for (Map.Entry<ManagedCollection, Map<BsonValue, Write>> group : groups.entrySet()) {
      Map<BsonValue, Write> unmatched = group.getValue();
      for (BsonValue record : readMetadata(group.getKey(), List.copyOf(unmatched.keySet()))) {
        unmatched.computeIfPresent(
            DocumentIds.normalizeId(requireNonNull(record.asDocument().get(RecordFormat.ID))),
            (_, write) ->
                RecordFormat.hasVersion(record.asDocument(), write.expectedVersion())
                    ? null
                    : write);
      }
      if (!unmatched.isEmpty()) {
        return unmatched.values().iterator().next();
      }
    }
    return null;
  }

  private BsonArray readMetadata(ManagedCollection collection, List<BsonValue> ids) {
    BsonDocument command =
        new BsonDocument("find", new BsonString(collection.name()))
            .append("collectionUUID", collection.uuid())
            .append(
                "filter",
                new BsonDocument(RecordFormat.ID, new BsonDocument("$in", new BsonArray(ids))))
            .append("hint", new BsonString("_id_"))
            .append("projection", new BsonDocument(RecordFormat.METADATA, new BsonInt32(1)))
            .append("batchSize", new BsonInt32(ids.size()))
            .append("singleBatch", BsonBoolean.TRUE);
    return ShardReader.getFirstBatch(
        client
            .getDatabase(connection.database().getName())
            .runCommand(session, command, BsonDocument.class));
  }

  /** The fence has matched, so no other leader has written the record. */
  private WriteResult.Rejected rejectAsForeign(
      Map<Integer, ManagedCollection> collections, Write write) {
    foreignWriteLog.recordWrite(
        getCollection(collections, write),
        toId(collections, write),
        requireNonNull(session.getOperationTime()));
    return new WriteResult.Rejected(write, "another program has changed or deleted it");
  }

  /** A commit on top of a foreign write would leave the log, and be lost in the repair. */
  static WriteResult.@Nullable Rejected findStoppedWrite(
      List<Write> writes, Map<Integer, String> foreignWrites) {
    for (Write write : writes) {
      String problem = foreignWrites.get(DocumentKeys.getCollectionId(write.key()));
      if (problem != null) {
        return new WriteResult.Rejected(write, problem);
      }
    }
    return null;
  }

  private static boolean isDuplicateId(BsonDocument failure) {
    return failure.getNumber("code").intValue() == DUPLICATE_KEY
        && ID_PATTERN.equals(failure.get("keyPattern"));
  }

  private static BsonValue toId(Map<Integer, ManagedCollection> collections, Write write) {
    return DocumentIds.toId(getCollection(collections, write).keyType(), write.key());
  }

  private static ManagedCollection getCollection(
      Map<Integer, ManagedCollection> collections, Write write) {
    return requireNonNull(collections.get(DocumentKeys.getCollectionId(write.key())));
  }

  private BsonDocument runInSession(BulkWrite bulk) {
    return client.getDatabase("admin").runCommand(session, bulk.toCommand(), BsonDocument.class);
  }

  private long getOperationTime() {
    return requireNonNull(session.getOperationTime()).getValue();
  }
}
