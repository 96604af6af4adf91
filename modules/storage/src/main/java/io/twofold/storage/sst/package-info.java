/**
 * Writes files in RocksDB's block-based table format, version 5, for ingestion. RocksDB's own
 * writer costs several times as much for a small record (journal/flat-storage.md). A file belongs
 * to one worker thread at a time.
 */
@NullMarked
package io.twofold.storage.sst;

import org.jspecify.annotations.NullMarked;
