package io.twofold.bench.interfaces;

import static java.util.Objects.requireNonNull;

import io.twofold.bench.load.BulkRunner;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.TransactionService;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Opening a snapshot, and the features that only read, repeated on one. */
final class SnapshotFeatures {
  private static final Set<String> READS =
      Set.of(
          "get_row",
          "get_1kb_document",
          "get_1000_rows",
          "get_10mb_document",
          "scan_100_rows",
          "scan_10000_rows",
          "reverse_scan_10_rows",
          "scan_11_documents",
          "scan_1000_documents");

  private final TransactionService service;
  private @Nullable String snapshot;

  SnapshotFeatures(TransactionService service) {
    this.service = service;
  }

  /** Returns {@code features}, followed by those of snapshots. */
  Stream<Feature> appendTo(List<Feature> features) {
    return Stream.of(
            features.stream(),
            Stream.of(new Feature("open_snapshot", 16, (caller, _) -> openAndClose(caller))),
            features.stream()
                .filter(feature -> READS.contains(feature.name()))
                .map(this::runOnSnapshot))
        .flatMap(Function.identity());
  }

  synchronized void closeSnapshot() {
    if (snapshot != null) {
      service.submit(new Request.CloseSnapshot(snapshot)).join();
    }
  }

  private static Reply openAndClose(Caller caller) {
    Reply reply = caller.call(new Request.OpenSnapshot(0));
    return reply.handle() == null ? reply : caller.call(new Request.CloseSnapshot(reply.handle()));
  }

  private Feature runOnSnapshot(Feature feature) {
    return new Feature(
        "snapshot_" + feature.name(),
        feature.callerCount(),
        (caller, random) ->
            feature
                .action()
                .apply(request -> caller.call(toSnapshotRead((Request.OneShot) request)), random));
  }

  private synchronized Request toSnapshotRead(Request.OneShot read) {
    if (snapshot == null) {
      snapshot =
          requireNonNull(
              BulkRunner.submitUntilFinal(service, new Request.OpenSnapshot(0)).handle());
    }
    return new Request.ReadSnapshot(snapshot, read.operations(), read.timeoutMs());
  }
}
