package io.twofold.mongodb;

import com.mongodb.ClientSessionOptions;
import com.mongodb.ReadConcern;
import com.mongodb.TransactionOptions;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import io.twofold.document.external.DocumentDatabase.DryRunResult;
import io.twofold.document.json.EditException;
import io.twofold.model.ErrorCode;
import io.twofold.model.TwofoldException;
import io.twofold.mongodb.Registration.ManagedCollection;
import io.twofold.runtime.ByteKey;
import java.util.List;
import java.util.Set;
import org.bson.BsonDocument;
import org.bson.BsonObjectId;
import org.bson.BsonValue;

/**
 * Inserts bodies into their collection, in a transaction that never commits (R193). So its present
 * indexes check them. The command ends with an invalid update, at which the server aborts the
 * transaction, so a node that crashes leaves none open.
 */
record DryRunner(MongoConnection connection, ManagedCollection collection) {
  private static final BsonDocument INVALID_UPDATE = BsonDocument.parse("{$inc: {abort: ''}}");
  private static final int DUPLICATE_KEY = 11000;
  private static final int TOO_LARGE_FOR_CACHE = 388;

  /** LockTimeout, MaxTimeMSExpired, WriteConflict, memory, another UUID, TemporarilyUnavailable. */
  static final Set<Integer> TRANSIENT_ERROR_CODES = Set.of(24, 50, 112, 146, 361, 365);

  /** The server's message quotes the document between the error and its reason. */
  private static final int MESSAGE_END_CHARS = 160;

  /** Without {@code keys}, the bodies get new ids, so that they conflict with no flush. */
  DryRunResult runBodies(List<ByteKey> keys, List<MongoPatch.Replacement> bodies) {
    BulkWrite bulk = new BulkWrite(connection.database().getName());
    keys.forEach(key -> bulk.addDelete(collection, DocumentIds.toId(collection.keyType(), key)));
    for (int position = 0; position < bodies.size(); position++) {
      MongoPatch.Replacement body = bodies.get(position);
      // A delete computes keys too, and makes the server report which insert has failed.
      BsonValue id =
          keys.isEmpty()
              ? new BsonObjectId()
              : DocumentIds.toStoredId(collection.keyType(), keys.get(position));
      bulk.addInsert(collection, id, new BsonDocument(), body);
      bulk.addDelete(collection, id);
    }
    bulk.addUpdate(
        collection.name(), new BsonDocument(RecordFormat.ID, new BsonObjectId()), INVALID_UPDATE);
    BsonDocument failure = runUntilFailure(bulk);
    int index = Math.floorDiv(failure.getNumber("idx").intValue() - keys.size(), 2);
    int code = failure.getNumber("code").intValue();
    String message = failure.getString("errmsg").getValue();
    if (index == bodies.size() || (code == TOO_LARGE_FOR_CACHE && index > 0)) {
      return new DryRunResult(index, null);
    }
    if (index < 0 || TRANSIENT_ERROR_CODES.contains(code)) {
      throw TwofoldException.unavailable("a dry run failed: " + shortenMessage(message));
    }
    ErrorCode errorCode =
        switch (code) {
          case DUPLICATE_KEY -> ErrorCode.ALREADY_EXISTS;
          case TOO_LARGE_FOR_CACHE -> ErrorCode.TOO_LARGE;
          default -> ErrorCode.TYPE_MISMATCH;
        };
    return new DryRunResult(
        index,
        new EditException(errorCode, "an index in MongoDB rejects it: " + shortenMessage(message)));
  }

  private BsonDocument runUntilFailure(BulkWrite bulk) {
    MongoClient client = connection.client();
    try (ClientSession session =
        client.startSession(ClientSessionOptions.builder().causallyConsistent(false).build())) {
      session.startTransaction(TransactionOptions.builder().readConcern(ReadConcern.LOCAL).build());
      BsonDocument reply =
          client.getDatabase("admin").runCommand(session, bulk.toCommand(), BsonDocument.class);
      return ShardReader.getFirstBatch(reply).getLast().asDocument();
    }
  }

  static String shortenMessage(String message) {
    int[] codePoints = message.codePoints().toArray();
    return codePoints.length <= 2 * MESSAGE_END_CHARS
        ? message
        : new String(codePoints, 0, MESSAGE_END_CHARS)
            + " ... "
            + new String(codePoints, codePoints.length - MESSAGE_END_CHARS, MESSAGE_END_CHARS);
  }
}
