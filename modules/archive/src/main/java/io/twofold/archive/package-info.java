/**
 * Continuous backup: the cluster ships its checkpoints' files and its log to an object store, and
 * publishes restore points (docs/internals/archive.md, rules B1 to B11). This package holds what
 * the others share. Its classes run on event loops, and pass every access to the store to a worker.
 */
package io.twofold.archive;
