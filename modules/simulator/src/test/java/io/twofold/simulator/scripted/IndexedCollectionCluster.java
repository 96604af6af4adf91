package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.StoreKind.COLLECTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The base of the tests of document indexes: documents with a driver. */
abstract class IndexedCollectionCluster extends SplittableCluster {
  static final String INDEX = "by_driver";
  static final String PATH = "/driver/id";
  static final SchemaChange ADDITION =
      new SchemaChange.AddCollectionIndex(COLLECTION, INDEX, List.of(PATH));
  static final SchemaChange DROP = new SchemaChange.DropCollectionIndex(COLLECTION, INDEX);
  static final Operation.DocumentScan ALL = createScan(Map.of(), Map.of(), Map.of());

  /** A placement of the participant, with a kind of store. */
  enum Deployment {
    BUILT_IN(StoreKind.DOCUMENTS, 0),
    AT_COORDINATOR(StoreKind.DOCUMENTS_AT_COORDINATOR, 0),
    EXTERNAL(StoreKind.DOCUMENTS, 1);

    final StoreKind kind;
    final int databaseCount;

    Deployment(StoreKind kind, int databaseCount) {
      this.kind = kind;
      this.databaseCount = databaseCount;
    }
  }

  /** Absent documents on the shards of {@link #first} and {@link #second}. */
  String key0;

  String key1;

  final void startCluster(Deployment deployment) {
    startCluster(deployment.kind, "document_store_servers=" + deployment.databaseCount);
    key0 = Long.toString(findAbsentTally(first.shard()).key());
    key1 = Long.toString(findAbsentTally(second.shard()).key());
  }

  final String openSnapshot() {
    return call(new Request.OpenSnapshot(0)).handle();
  }

  /** Reads all pages, under locks if {@code snapshot} is null. */
  final List<String> listKeys(Operation.DocumentScan scan, String snapshot) {
    List<String> keys = new ArrayList<>();
    String cursor = null;
    do {
      List<Operation> page = List.of(scan.withCursor(cursor));
      Reply reply =
          call(
              snapshot == null
                  ? new Request.OneShot(null, page)
                  : new Request.ReadSnapshot(snapshot, page, 0));
      keys.addAll(getKeys(reply));
      cursor = ((Result.Documents) reply.results().getLast()).cursor();
    } while (cursor != null);
    return keys;
  }

  /** Returns the keys in the last result of {@code reply}. */
  static List<String> getKeys(Reply reply) {
    assertThat(reply.error()).isNull();
    return ((Result.Documents) reply.results().getLast())
        .documents().stream().map(Result.ScannedDocument::key).toList();
  }

  static Operation.DocumentScan createScan(
      Map<String, String> key, Map<String, String> from, Map<String, String> to) {
    return new Operation.DocumentScan(COLLECTION, "", "", "", "", 7, null)
        .withIndex(new Operation.DocumentIndexRange(INDEX, key, from, to));
  }

  static Operation.DocumentScan lookUpDriver(Object json) {
    return createScan(Map.of(PATH, json.toString()), Map.of(), Map.of());
  }

  static Operation putTrip(String key, Object driverJson) {
    return new Operation.DocumentPut(
        COLLECTION, key, "{\"driver\":{\"id\":" + driverJson + "},\"readings\":[]}");
  }

  static Operation setDriver(String key, Object driverJson) {
    return new Operation.DocumentSet(COLLECTION, key, PATH, driverJson.toString(), false);
  }

  static Operation deleteTrip(String key) {
    return new Operation.DocumentDelete(COLLECTION, key);
  }
}
