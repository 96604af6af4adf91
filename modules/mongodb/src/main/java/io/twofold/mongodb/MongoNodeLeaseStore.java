package io.twofold.mongodb;

import com.mongodb.ErrorCategory;
import com.mongodb.MongoException;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import io.twofold.model.TwofoldException;
import io.twofold.replication.external.NodeLease;
import io.twofold.replication.external.NodeLease.State;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonString;
import org.bson.conversions.Bson;
import org.jspecify.annotations.Nullable;

/**
 * The documents {@code {_id: "FOUNDING_ID node NODE_ID", holder, renewalCount}} in {@link
 * Registration#COLLECTION}.
 */
record MongoNodeLeaseStore(MongoConnection connection) implements NodeLease.Store {
  private static final String HOLDER = "holder";
  private static final String RENEWAL_COUNT = "renewalCount";

  @Override
  public @Nullable State readState(String foundingId, int nodeId) {
    try {
      BsonDocument document =
          Registration.getCollection(connection).find(createFilter(foundingId, nodeId)).first();
      return document == null
          ? null
          : new State(
              document.getString(HOLDER).getValue(), document.getNumber(RENEWAL_COUNT).longValue());
    } catch (MongoException e) {
      throw convertFailure(e);
    }
  }

  @Override
  public boolean compareAndSet(
      String foundingId, int nodeId, @Nullable State expected, State next) {
    try {
      MongoCollection<BsonDocument> metadata = Registration.getCollection(connection);
      BsonDocument document = encodeState(foundingId, nodeId, next);
      if (expected != null) {
        return metadata
                .replaceOne(encodeState(foundingId, nodeId, expected), document)
                .getMatchedCount()
            > 0;
      }
      Bson registration = Filters.and(Registration.FILTER, Filters.eq("foundingId", foundingId));
      if (metadata.find(registration).first() != null) {
        metadata.insertOne(document);
      }
      return true;
    } catch (MongoException e) {
      if (ErrorCategory.fromErrorCode(e.getCode()) == ErrorCategory.DUPLICATE_KEY) {
        return false;
      }
      throw convertFailure(e);
    }
  }

  private TwofoldException convertFailure(MongoException failure) {
    connection.reconnectIfLoggedOut(failure);
    return TwofoldException.unavailable(connection.describeFailure(failure));
  }

  private static BsonDocument createFilter(String foundingId, int nodeId) {
    return new BsonDocument(RecordFormat.ID, new BsonString(foundingId + " node " + nodeId));
  }

  private static BsonDocument encodeState(String foundingId, int nodeId, State state) {
    return createFilter(foundingId, nodeId)
        .append(HOLDER, new BsonString(state.holder()))
        .append(RENEWAL_COUNT, new BsonInt64(state.renewalCount()));
  }
}
