package io.twofold.client;

import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.model.TwofoldException;
import org.jspecify.annotations.Nullable;

/**
 * Every committed transaction and schema change, once and whole, in an order that replays to the
 * live data. Indexes, expiry policies and the batches of an export's import have no entry.
 * Thread-safe. A call that fails throws {@link TwofoldException}.
 */
public final class ChangeFeed {
  private final TwofoldClient client;

  ChangeFeed(TwofoldClient client) {
    this.client = client;
  }

  /** Starts the feed unless it runs, and returns its oldest cursor. */
  public String enable() {
    return call(new Request.EnableFeed(client.await(client.issueChangeToken()))).cursor();
  }

  /** Ends the feed, deletes its transactions and expires its cursors. */
  public void disable() {
    client.callForResults(new Request.DisableFeed(client.await(client.issueChangeToken())));
  }

  /** Returns the cursor that follows every acknowledged commit, or null while there is no feed. */
  public @Nullable String findLatestCursor() {
    try {
      return read(Request.ReadFeed.LATEST_CURSOR, 1).cursor();
    } catch (TwofoldException e) {
      if (e.getStatus() == Status.EXPIRED) {
        return null;
      }
      throw e;
    }
  }

  /** Returns up to {@code limit} transactions, and none only if the reader has caught up. */
  public Result.Feed read(String cursor, int limit) {
    return call(new Request.ReadFeed(cursor, limit));
  }

  /** Like {@link #read}, for one of several disjoint parts of the feed, counted from 0. */
  public Result.Feed readPartition(String cursor, int limit, int partition, int partitionCount) {
    return call(new Request.ReadFeed(cursor, limit, partition, partitionCount));
  }

  private Result.Feed call(Request request) {
    return (Result.Feed) client.callForResults(request).get(0);
  }
}
