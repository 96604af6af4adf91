package io.twofold.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.archive.restore.PointReader;
import io.twofold.document.cold.ColdSource;
import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.StoreName;
import io.twofold.replication.ReplicatedStore;
import io.twofold.snapshot.view.CheckpointReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Compares what an export reads of a restore point with the cluster that was restored from it. */
record ExportCheck(
    PointReader reader, ColdSource coldSource, SimulatedCluster restored, SimulatedClient client) {
  void checkStores(List<StoreName> stores) throws IOException {
    List<ReplicatedStore.Entry> commitRecords = new ArrayList<>();
    for (ShardId coordinator : reader.listShards(Role.COORDINATOR)) {
      commitRecords.addAll(reader.readCommitRecords(coordinator));
    }
    for (StoreName store : stores) {
      List<String> exported = new ArrayList<>();
      for (ShardId shard : reader.listShards(store.isTable() ? Role.ROW : Role.DOCUMENT)) {
        exported.addAll(reader.readShard(shard, commitRecords, data -> readRecords(data, store)));
      }
      List<String> expected = scanRecords(store);
      Collections.sort(exported);
      Collections.sort(expected);
      if (!exported.equals(expected)) {
        throw new AssertionError(
            "the export of %s has %s, but its restore has %s".formatted(store, exported, expected));
      }
    }
  }

  private List<String> readRecords(CheckpointReader data, StoreName store) throws IOException {
    List<String> records = new ArrayList<>();
    if (store.isTable()) {
      data.readRows(
          reader.getCatalog().getTable(store.name()),
          row -> records.add(new TreeMap<>(row).toString()));
    } else {
      data.readDocuments(
          reader.getCatalog().getCollection(store.name()),
          Long.MIN_VALUE,
          coldSource,
          (key, document) -> records.add(key + "=" + new String(document.text(), UTF_8)));
    }
    return records;
  }

  private List<String> scanRecords(StoreName store) {
    List<String> records = new ArrayList<>();
    String cursor = null;
    do {
      Result page =
          scanPage(
              store.isTable()
                  ? new Operation.RowScan(store.name(), Map.of(), Map.of(), Map.of(), 0, cursor)
                  : new Operation.DocumentScan(store.name(), "", "", "", "", 0, cursor));
      if (page instanceof Result.Rows rows) {
        rows.rows().forEach(row -> records.add(new TreeMap<>(row).toString()));
        cursor = rows.cursor();
      } else {
        Result.Documents documents = (Result.Documents) page;
        documents
            .documents()
            .forEach(document -> records.add(document.key() + "=" + document.json()));
        cursor = documents.cursor();
      }
    } while (cursor != null);
    return records;
  }

  private Result scanPage(Operation scan) {
    List<Result> results = new ArrayList<>();
    Request request = new Request.OneShot(null, List.of(scan));
    restored.waitUntil(
        "a scan of the restored cluster commits",
        30_000,
        () -> results.addAll(restored.waitFor("a scan ends", client.submit(request)).results()));
    return results.getFirst();
  }
}
