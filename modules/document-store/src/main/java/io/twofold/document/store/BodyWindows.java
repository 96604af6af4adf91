package io.twofold.document.store;

import io.twofold.runtime.ByteWindow;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.MemoryPool;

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
  public BodyWindows(MemoryPlan memory) {
    this(
        memory.createWindow(MemoryPool.DOCUMENT_BODIES),
        memory.createWindow(MemoryPool.DOCUMENT_BODIES),
        memory.createWindow(MemoryPool.DOCUMENT_BODIES),
        memory.largeWrites());
  }
}
