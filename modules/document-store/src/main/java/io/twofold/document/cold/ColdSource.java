package io.twofold.document.cold;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads the records of cold documents. */
public interface ColdSource {
  /** For a shard outside a cluster. */
  ColdSource NONE =
      pointers ->
          pointers.stream()
              .map(pointer -> ColdRead.Failed.create(pointer, "no location is known"))
              .map(CompletableFuture::<ColdRead>completedFuture)
              .toList();

  /** Returns one future for each pointer. It completes on any thread, and never exceptionally. */
  List<CompletableFuture<ColdRead>> readRecords(List<ColdPointer> pointers);
}
