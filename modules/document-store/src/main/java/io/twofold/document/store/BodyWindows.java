package io.twofold.document.store;

import io.twofold.runtime.ByteWindow;

/**
 * Limits the bodies that all document shards of a node have in memory. A small patch can rewrite a
 * whole body, and a committed patch cannot be refused (R30), so work past a limit waits.
 *
 * @param smallRewrites separate, so that an edit of a small body never waits for the pacing of
 *     large ones
 * @param largeWrites for large patches and attachments that are not staged; rows share it
 */
public record BodyWindows(
    ByteWindow largeReads,
    ByteWindow smallRewrites,
    ByteWindow largeRewrites,
    ByteWindow largeWrites) {
  /** Above one document, so that a stalled shard does not stop the others. */
  private static final int DEFAULT_WINDOW_BYTES = 24 << 20;

  public BodyWindows() {
    this(DEFAULT_WINDOW_BYTES);
  }

  public BodyWindows(ByteWindow largeWrites) {
    this(DEFAULT_WINDOW_BYTES, largeWrites);
  }

  BodyWindows(long windowBytes) {
    this(windowBytes, new ByteWindow(windowBytes));
  }

  private BodyWindows(long windowBytes, ByteWindow largeWrites) {
    this(
        new ByteWindow(windowBytes),
        new ByteWindow(windowBytes),
        new ByteWindow(windowBytes),
        largeWrites);
  }
}
