package io.twofold.document.store;

import static java.util.Objects.requireNonNull;

import io.twofold.document.cold.ColdRead;
import io.twofold.document.cold.ColdSource;
import io.twofold.document.json.Edit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Gives a {@link DocumentView} the bodies of cold documents.
 *
 * @param worker decompresses them
 * @param loop runs the view's callbacks
 */
public record ColdViewReader(ColdSource source, Executor worker, Executor loop) {
  public static final ColdViewReader NONE =
      new ColdViewReader(ColdSource.NONE, Runnable::run, Runnable::run);

  /** Passes on a view's body record for each of {@code heads}, which must be cold. */
  void readViewRecords(
      List<Head> heads, Consumer<List<byte[]>> callback, Consumer<String> onFailure) {
    List<CompletableFuture<ColdRead>> reads =
        source.readRecords(
            heads.stream().map(head -> requireNonNull(head.cold).pointer()).toList());
    var _ =
        CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
            .thenApplyAsync(
                _ ->
                    IntStream.range(0, heads.size())
                        .mapToObj(index -> encodeRecord(heads.get(index), reads.get(index).join()))
                        .toList(),
                worker)
            .whenComplete(
                (records, failure) ->
                    loop.execute(
                        failure == null
                            ? () -> callback.accept(records)
                            : () -> onFailure.accept(failure.toString())));
  }

  private static byte[] encodeRecord(Head head, ColdRead read) {
    return switch (read) {
      case ColdRead.Found found ->
          DocumentFormat.encodeViewRecord(new Edit.Replace(found.decodeText()).toBytes(), head);
      case ColdRead.Failed(String cause) -> DocumentFormat.encodeUnreadableViewRecord(cause);
    };
  }
}
