package io.twofold.mongodb;

import com.mongodb.ErrorCategory;
import com.mongodb.MongoException;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import io.twofold.model.TwofoldException;
import io.twofold.replication.external.NodeLease;
import io.twofold.replication.external.NodeLease.State;
import java.util.Map;
import java.util.TreeMap;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonString;
import org.bson.conversions.Bson;
import org.jspecify.annotations.Nullable;

/**
 * The documents {@code {_id: "FOUNDING_ID node NODE_ID", holder, generation, renewalCount}} in
 * {@link Registration#COLLECTION}.
 */
record MongoNodeLeaseStore(MongoConnection connection) implements NodeLease.Store {
  private static final String HOLDER = "holder";
  private static final String GENERATION = "generation";
  private static final String RENEWAL_COUNT = "renewalCount";

  @Override
  public Map<Integer, State> readStates(String foundingId) {
    String prefix = formatIdPrefix(foundingId);
    Bson filter =
        Filters.and(Filters.gt(RecordFormat.ID, prefix), Filters.lt(RecordFormat.ID, prefix + "~"));
    try {
      Map<Integer, State> states = new TreeMap<>();
      for (BsonDocument document : Registration.getCollection(connection).find(filter)) {
        states.put(
            Integer.valueOf(
                document.getString(RecordFormat.ID).getValue().substring(prefix.length())),
            new State(
                document.getString(HOLDER).getValue(),
                document.getNumber(GENERATION).longValue(),
                document.getNumber(RENEWAL_COUNT).longValue()));
      }
      return states;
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

  private static String formatIdPrefix(String foundingId) {
    return foundingId + " node ";
  }

  private static BsonDocument encodeState(String foundingId, int nodeId, State state) {
    return new BsonDocument(RecordFormat.ID, new BsonString(formatIdPrefix(foundingId) + nodeId))
        .append(HOLDER, new BsonString(state.holder()))
        .append(GENERATION, new BsonInt64(state.generation()))
        .append(RENEWAL_COUNT, new BsonInt64(state.renewalCount()));
  }
}
