package io.twofold.replication;

/**
 * Counters of one replica.
 *
 * @param storedBytes the size of its checkpoint's files
 * @param appliedBytes the size of the writes that it has applied since its start
 */
public record ShardUsage(long storedBytes, long appliedBytes) {}
