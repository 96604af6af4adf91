package io.twofold.client;

import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import java.util.List;
import java.util.Map;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * A read-only view of both stores at one moment, which takes no lock. Thread-safe.
 *
 * <p>A read that fails throws {@link TwofoldException}. With the code SNAPSHOT_LOST the snapshot
 * has ended, and the work must start again on a new one.
 */
public final class Snapshot implements AutoCloseable {
  private final TwofoldClient client;
  private final String handle;
  private final @Nullable String feedCursor;

  Snapshot(TwofoldClient client, String handle, @Nullable String feedCursor) {
    this.feedCursor = feedCursor;
    this.client = client;
    this.handle = handle;
  }

  /** Returns the name under which any client can read this snapshot. */
  public String getHandle() {
    return handle;
  }

  /** Returns the cursor of the transactions that this snapshot lacks, or null without a feed. */
  public @Nullable String getFeedCursor() {
    return feedCursor;
  }

  /** Returns a result for each operation, and renews the lease. */
  public List<Result> read(Operation... operations) {
    return client.callForResults(new Request.ReadSnapshot(handle, List.of(operations), 0));
  }

  /** Returns all rows of a table in key order. Pages are read as the stream is consumed. */
  public Stream<Map<String, Value>> streamRows(String table) {
    return streamPages(
            cursor ->
                (Result.Rows)
                    read(Operations.scanRows(table, Map.of(), Limits.MAX_SCAN_ROWS, cursor)).get(0),
            Result.Rows::cursor)
        .flatMap(page -> page.rows().stream());
  }

  /** Like {@link #streamRows}, for the documents whose keys start with {@code prefix}. */
  public Stream<Result.ScannedDocument> streamDocuments(String collection, String prefix) {
    return streamPages(
            cursor ->
                (Result.Documents)
                    read(Operations.scanDocuments(collection, prefix, Limits.MAX_SCAN_ROWS, cursor))
                        .get(0),
            Result.Documents::cursor)
        .flatMap(page -> page.documents().stream());
  }

  /** Frees the snapshot. If the cluster is unreachable, its lease does. */
  @Override
  public void close() {
    try {
      client.await(client.submitRelease(new Request.CloseSnapshot(handle)));
    } catch (TwofoldException interrupted) {
      // An interrupt ends only the wait, and the request is still sent.
    }
  }

  private static <P> Stream<P> streamPages(
      Function<@Nullable String, P> pageReader, Function<P, @Nullable String> cursorGetter) {
    return StreamSupport.stream(
        new Spliterators.AbstractSpliterator<P>(Long.MAX_VALUE, Spliterator.ORDERED) {
          private @Nullable String cursor;
          private boolean hasEnded;

          @Override
          public boolean tryAdvance(Consumer<? super P> action) {
            if (hasEnded) {
              return false;
            }
            P page = pageReader.apply(cursor);
            cursor = cursorGetter.apply(page);
            hasEnded = cursor == null;
            action.accept(page);
            return true;
          }
        },
        false);
  }
}
