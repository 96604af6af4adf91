package io.twofold.bench.neighbor;

import static io.twofold.client.Operations.columns;

import io.twofold.bench.fleet.FleetSchema;
import io.twofold.bench.load.BulkRunner;
import io.twofold.client.Operations;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Value;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * Two bursts of writes to a row and a document each: alone, then beside reads of all their keys.
 */
public final class WriteBurst implements Neighbor {
  private static final int KEYS_PER_STORE = 50;
  private static final int WRITE_COUNT = 20_000;
  private static final int WRITES_PER_READ = 200;

  @Override
  public void load(NeighborRun run) {
    run.loadTable(KEYS_PER_STORE);
    run.createCollection();
  }

  @Override
  public Map<String, Object> measure(NeighborRun run) {
    Map<String, Object> figures = new LinkedHashMap<>();
    figures.put("drain_seconds_alone", runBurst(run, false));
    figures.put("drain_seconds_beside_reads", runBurst(run, true));
    long total = compareTotals(run, run.commit(listReads(run)));
    run.check(total == 2L * run.scale(WRITE_COUNT), "the bursts left a total of " + total);
    return figures;
  }

  private static double runBurst(NeighborRun run, boolean hasReads) {
    SplittableRandom random = new SplittableRandom(run.benchmark.getOptions().seed());
    List<Request.OneShot> requests = new ArrayList<>();
    for (int i = 0; i < run.scale(WRITE_COUNT); i++) {
      Map<String, Value> rowKey = columns("id", random.nextInt(KEYS_PER_STORE));
      String documentKey = Integer.toString(random.nextInt(KEYS_PER_STORE));
      List<Operation> writes =
          List.of(
              Operations.addToRow(run.storeName, rowKey, columns(NeighborRun.COUNTER, 1)),
              Operations.createOrAppendToDocument(run.storeName, documentKey, "/events", "1"));
      requests.add(new Request.OneShot(run.createId(), writes));
      if (hasReads && i % WRITES_PER_READ == 0) {
        requests.add(new Request.OneShot(null, listReads(run)));
      }
    }
    long startNanos = System.nanoTime();
    List<CompletableFuture<Reply>> replies = requests.stream().map(run.service::submit).toList();
    for (int i = 0; i < requests.size(); i++) {
      Request.OneShot request = requests.get(i);
      Reply reply = replies.get(i).join();
      List<Result> results =
          reply.isCommitted()
              ? reply.results()
              : BulkRunner.commit(run.service, request.id(), request.operations());
      if (request.id() == null) {
        compareTotals(run, results);
      }
    }
    return NeighborRun.getSecondsSince(startNanos);
  }

  private static List<Operation> listReads(NeighborRun run) {
    List<Operation> reads = new ArrayList<>();
    for (int id = 0; id < KEYS_PER_STORE; id++) {
      reads.add(Operations.getRow(run.storeName, columns("id", id)));
      reads.add(Operations.getDocument(run.storeName, Integer.toString(id), "/events"));
    }
    return reads;
  }

  /** Checks that both stores show the same number of writes, and returns it. */
  private static long compareTotals(NeighborRun run, List<Result> results) {
    long rowTotal = 0;
    long documentTotal = 0;
    for (Result result : results) {
      if (result instanceof Result.Row) {
        rowTotal += FleetSchema.getCounter(result, NeighborRun.COUNTER);
      } else if (result instanceof Result.Document document) {
        documentTotal += NeighborRun.sumElements(document.json());
      }
    }
    run.check(
        rowTotal == documentTotal,
        "a read shows " + rowTotal + " adds beside " + documentTotal + " appends");
    return rowTotal;
  }
}
