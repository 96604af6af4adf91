package io.twofold.simulator;

import io.twofold.model.ShardId;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.Cancellable;
import io.twofold.simulation.Envelope;
import io.twofold.simulation.Interceptor;
import io.twofold.simulation.NetworkFaults;
import io.twofold.simulation.SimulatedNetwork;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.transaction.ParticipantRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Network faults. Each method begins one and returns what ends it. */
final class NetworkFaultInjector {
  /** Long enough to capture a heartbeat of every kind. */
  private static final int RECORDING_MS = 110;

  private static final int REPLAY_INTERVAL_MS = 100;
  private static final Set<Endpoint> TRANSACTION_ENDPOINTS =
      EnumSet.of(
          Endpoint.PARTICIPANT,
          Endpoint.COORDINATOR,
          Endpoint.DOCUMENT_STORE,
          Endpoint.DOCUMENT_STORE_RESPONSES);

  private final SimulatedWorld world;
  private final SimulatedNetwork network;
  private final RandomGenerator random;
  private final Choices choices;

  NetworkFaultInjector(SimulatedWorld world) {
    this.world = world;
    this.network = world.network();
    this.random = world.random();
    this.choices = new Choices(random);
  }

  Runnable isolate(Host host) {
    return block((sender, receiver) -> sender == host.id() || receiver == host.id());
  }

  Runnable partition() {
    int sides = random.nextInt();
    return block((sender, receiver) -> contains(sides, sender) != contains(sides, receiver));
  }

  Runnable partitionOneWay(Host host) {
    int peers = random.nextBoolean() ? -1 : random.nextInt();
    return random.nextBoolean()
        ? block((sender, receiver) -> sender == host.id() && contains(peers, receiver))
        : block((sender, receiver) -> receiver == host.id() && contains(peers, sender));
  }

  Runnable cutSomeLinks(Host host) {
    int peers = random.nextInt();
    return block(
        (sender, receiver) ->
            (sender == host.id() && contains(peers, receiver))
                || (receiver == host.id() && contains(peers, sender)));
  }

  /** Cuts the link between two hosts, in a random direction or in both. */
  Runnable cutLink(Host first, Host second) {
    List<Integer> nodeIds = List.of(first.id(), second.id());
    List<Integer> senderIds = random.nextBoolean() ? nodeIds : List.of(choices.pick(nodeIds));
    return block((sender, receiver) -> senderIds.contains(sender) && nodeIds.contains(receiver));
  }

  Runnable delayMessages(Host host) {
    network.setSendDelayMs(host.id(), choices.pick(30, 150, 400));
    return () -> network.setSendDelayMs(host.id(), 0);
  }

  Runnable degrade() {
    network.setFaults(
        new NetworkFaults(
            choices.pick(0, 2, 20) / 100.0,
            choices.pick(0, 5, 40) / 100.0,
            choices.pick(10, 1_000),
            choices.pick(0, 5, 40) / 100.0,
            choices.pick(50, 3_000)));
    return () -> network.setFaults(NetworkFaults.NONE);
  }

  Runnable holdMessages(Host host) {
    return network.hold(drawMessageFilter(host))::release;
  }

  Runnable replayMessages(Host host) {
    Interceptor recorder = network.record(drawMessageFilter(host));
    world.schedule(random.nextInt(200), recorder::cancel);
    return recorder::release;
  }

  /** Cuts a replica off from its Raft group alone, so that all other shards keep serving. */
  Runnable deposeLeader(Host leader, ShardId shard) {
    return network.drop(envelope -> isRaftMessageOf(envelope, leader, shard))::cancel;
  }

  /**
   * Deposes a leader without its knowledge, which plain partitions do only for an instant. Replayed
   * Raft replies keep it in office, and replayed heartbeats keep some nodes routing to it.
   *
   * @param staleRouter a node that certainly keeps routing to the stale leader
   */
  Runnable keepStaleLeader(Host leader, ShardId shard, Host staleRouter) {
    int staleNodes = (random.nextBoolean() ? random.nextInt() : 0) | 1 << staleRouter.id();
    Predicate<Envelope> filter =
        envelope ->
            isRaftMessageOf(envelope, leader, shard)
                || (envelope.address() == Endpoint.FIRST_NODE_ADDRESS
                    && contains(staleNodes, envelope.receiverNodeId()));
    Interceptor recorder =
        network.record(
            envelope ->
                filter.test(envelope)
                    && (envelope.receiverNodeId() == leader.id()
                        || envelope.address() == Endpoint.FIRST_NODE_ADDRESS));
    List<Cancellable> effects = new ArrayList<>(List.of(recorder));
    if (random.nextBoolean()) {
      // A prepare that can never become durable would block all later reads of its keys.
      effects.add(network.drop(envelope -> isPrepareFor(envelope, leader, shard)));
    }
    effects.add(
        world.schedule(
            RECORDING_MS,
            () -> {
              recorder.cancel();
              effects.add(network.drop(filter));
              replayRepeatedly(recorder, effects);
            }));
    return () -> effects.forEach(Cancellable::cancel);
  }

  /**
   * Delays or duplicates {@code percent} of the two-phase commit messages. The choice depends on
   * the payload, so a resend is as late as the original and the attempt stays in that state.
   */
  Runnable stallAttempts(int percent, int maxDelayMs) {
    Cancellable interceptor =
        network.drop(
            envelope -> {
              if (!isTransactionMessage(envelope)) {
                return false;
              }
              SplittableRandom messageRandom =
                  new SplittableRandom(
                      31L * Arrays.hashCode(envelope.payload()) + envelope.address());
              if (messageRandom.nextInt(100) >= percent) {
                return false;
              }
              world.schedule(messageRandom.nextInt(maxDelayMs), () -> network.deliver(envelope));
              return messageRandom.nextInt(3) > 0;
            });
    return interceptor::cancel;
  }

  private void replayRepeatedly(Interceptor recorder, List<Cancellable> effects) {
    recorder.replay();
    effects.add(world.schedule(REPLAY_INTERVAL_MS, () -> replayRepeatedly(recorder, effects)));
  }

  private Runnable block(BiPredicate<Integer, Integer> isLinkBlocked) {
    Predicate<Envelope> filter =
        envelope ->
            envelope.senderNodeId() != envelope.receiverNodeId()
                && isLinkBlocked.test(envelope.senderNodeId(), envelope.receiverNodeId());
    return network.drop(filter)::cancel;
  }

  /** Matches a random half of the addresses, in the traffic to or from one host. */
  private Predicate<Envelope> drawMessageFilter(Host host) {
    boolean outgoing = random.nextBoolean();
    long multiplier = random.nextLong();
    return envelope ->
        (outgoing ? envelope.senderNodeId() : envelope.receiverNodeId()) == host.id()
            && (envelope.address() + 1L) * multiplier < 0;
  }

  private static boolean isRaftMessageOf(Envelope envelope, Host host, ShardId shard) {
    return envelope.address() == Endpoint.RAFT.getAddress(shard)
        && (envelope.senderNodeId() == host.id() || envelope.receiverNodeId() == host.id());
  }

  private static boolean isPrepareFor(Envelope envelope, Host host, ShardId shard) {
    return envelope.receiverNodeId() == host.id()
        && envelope.address() == Endpoint.PARTICIPANT.getAddress(shard)
        && ParticipantRequest.decode(envelope.openReader())
            instanceof ParticipantRequest.Execute execute
        && execute.mode() == ParticipantRequest.Mode.PREPARE;
  }

  private static boolean isTransactionMessage(Envelope envelope) {
    ShardId shard = ShardId.fromCode(envelope.address() & ((1 << ShardId.CODE_BITS) - 1));
    for (Endpoint endpoint : TRANSACTION_ENDPOINTS) {
      if (endpoint.getAddress(shard) == envelope.address()) {
        return true;
      }
    }
    return false;
  }

  private static boolean contains(int nodeBits, int nodeId) {
    return (nodeBits >> nodeId & 1) == 1;
  }
}
