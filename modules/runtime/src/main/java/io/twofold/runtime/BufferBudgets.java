package io.twofold.runtime;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.twofold.runtime.system.RuntimeSettings;

/**
 * A node's limits on the memory that clients can make it hold. Each stage of a request has its own,
 * so that a full stage cannot keep a later one from draining it.
 *
 * @param requests requests, from their arrival at the node until their reply
 * @param participants the commands, loaded data and results of the attempts on the node's shards
 * @param replies results, from their arrival at a coordinator until the client has read them
 * @param largeWrites large prepares and commits, from their encoding until they are durable
 */
public record BufferBudgets(
    ByteBudget requests, ByteBudget participants, ByteBudget replies, ByteWindow largeWrites) {
  /** A write is copied several times on its leader and on each follower. */
  private static final int BUDGET_BYTES_PER_WRITE_BYTE = 16;

  public BufferBudgets(ByteBudget requests, ByteBudget participants, ByteBudget replies) {
    this(
        requests,
        participants,
        replies,
        new ByteWindow(participants.getCapacityBytes() / BUDGET_BYTES_PER_WRITE_BYTE));
  }

  public static BufferBudgets create(Settings settings, MeterRegistry meters) {
    return new BufferBudgets(
        createBudget("requests", settings, meters),
        createBudget("participants", settings, meters),
        createBudget("replies", settings, meters));
  }

  private static ByteBudget createBudget(String kind, Settings settings, MeterRegistry meters) {
    ByteBudget budget = new ByteBudget(settings.get(RuntimeSettings.BUFFER_BUDGET));
    Gauge.builder("twofold.buffer.bytes", budget, ByteBudget::getUsedBytes)
        .tag("kind", kind)
        .register(meters);
    return budget;
  }
}
