package io.twofold.simulation;

import io.twofold.runtime.Cancellable;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiPredicate;
import java.util.function.IntBinaryOperator;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The links between nodes. Without faults each link delivers every message once and in order,
 * except that a fragmented message is overtaken by later ones that are not.
 */
public final class SimulatedNetwork {
  private static final long MAX_FRAGMENT_DELAY_US = 1_000;

  private final EventQueue events;
  private final SplittableRandom random;
  private final IntFunction<@Nullable SimulatedNode> nodes;
  private final List<Interceptor> interceptors = new CopyOnWriteArrayList<>();
  private final LongOpenHashSet blockedLinks = new LongOpenHashSet();
  private final LongOpenHashSet isolatedNodeIds = new LongOpenHashSet();
  private final Long2LongOpenHashMap lastArrivalUsByLink = new Long2LongOpenHashMap();
  private final Long2LongOpenHashMap lastFragmentArrivalUsByLink = new Long2LongOpenHashMap();
  private final Long2LongOpenHashMap sendDelaysUsByNode = new Long2LongOpenHashMap();
  private final Long2LongOpenHashMap overloadsMsByNode = new Long2LongOpenHashMap();
  private final CRC32C payloadChecksum = new CRC32C();
  private NetworkFaults faults = NetworkFaults.NONE;
  private long minLatencyUs = 100;
  private long maxLatencyUs = 500;
  private BiPredicate<Integer, Integer> saturatedLinks = (_, _) -> false;
  private BiPredicate<Integer, Integer> bulkBacklogLinks = (_, _) -> false;
  private IntBinaryOperator linkDelaysMs = (_, _) -> 0;
  private IntPredicate fragmentSenders = _ -> false;
  private boolean reportsRefusals;
  private long deliveredCount;
  private long traceHash;

  SimulatedNetwork(
      EventQueue events, SplittableRandom random, IntFunction<@Nullable SimulatedNode> nodes) {
    this.events = events;
    this.random = random;
    this.nodes = nodes;
  }

  public void setFaults(NetworkFaults newFaults) {
    faults = newFaults;
  }

  /** Sets the one-way latency, 100 to 500 microseconds by default. */
  public void setLatencyUs(long minUs, long maxUs) {
    minLatencyUs = minUs;
    maxLatencyUs = maxUs;
  }

  /** Adds a delay to all that one node sends to the others. */
  public void setSendDelayMs(int nodeId, long delayMs) {
    sendDelaysUsByNode.put(nodeId, delayMs * 1000);
  }

  /** Adds a one-way delay to each link, by sender and receiver id. */
  public void setLinkDelaysMs(IntBinaryOperator delaysMs) {
    linkDelaysMs = delaysMs;
  }

  /** Sets whether all links report that they are saturated. It delays no message. */
  public void setSaturated(boolean isSaturated) {
    setSaturatedLinks((_, _) -> isSaturated);
  }

  /** Selects the saturated links by sender and receiver id. Both ends report them. */
  public void setSaturatedLinks(BiPredicate<Integer, Integer> links) {
    saturatedLinks = links;
  }

  boolean isSaturated(int nodeId, int peerNodeId) {
    return saturatedLinks.test(nodeId, peerNodeId) || saturatedLinks.test(peerNodeId, nodeId);
  }

  /** Selects the nodes whose peers report that fragments are arriving. It delays no message. */
  public void setFragmentSenders(IntPredicate nodeIds) {
    fragmentSenders = nodeIds;
  }

  boolean isSendingFragments(int nodeId) {
    return fragmentSenders.test(nodeId);
  }

  /** Selects the links with a bulk backlog by sender and receiver id. It delays no message. */
  public void setBulkBacklogs(BiPredicate<Integer, Integer> links) {
    bulkBacklogLinks = links;
  }

  boolean hasBulkBacklog(int senderNodeId, int receiverNodeId) {
    return bulkBacklogLinks.test(senderNodeId, receiverNodeId);
  }

  /** Sets the overload that the links of one node report. It delays no message. */
  public void setOverloadMs(int nodeId, long durationMs) {
    overloadsMsByNode.put(nodeId, durationMs);
  }

  long getOverloadMs(int nodeId) {
    return overloadsMsByNode.get(nodeId);
  }

  /** Sets whether the host of a killed process refuses connections, or else drops them. */
  public void setReportsRefusals(boolean reportsRefusals) {
    this.reportsRefusals = reportsRefusals;
  }

  boolean isRefused(int nodeId, int peerNodeId) {
    SimulatedNode peer = reportsRefusals ? nodes.apply(peerNodeId) : null;
    return peer != null
        && peer.isKilled()
        && !isolatedNodeIds.contains(nodeId)
        && !isolatedNodeIds.contains(peerNodeId)
        && !blockedLinks.contains(toLink(nodeId, peerNodeId))
        && !blockedLinks.contains(toLink(peerNodeId, nodeId));
  }

  /** Drops the messages of one direction, including those in flight. */
  public void blockOneWay(int senderNodeId, int receiverNodeId) {
    blockedLinks.add(toLink(senderNodeId, receiverNodeId));
  }

  /** Drops all messages between two sets of nodes. */
  public void partition(Collection<Integer> firstNodeIds, Collection<Integer> secondNodeIds) {
    for (int first : firstNodeIds) {
      for (int second : secondNodeIds) {
        blockOneWay(first, second);
        blockOneWay(second, first);
      }
    }
  }

  /** Drops all messages between one node and the others. */
  public void isolate(int nodeId) {
    isolatedNodeIds.add(nodeId);
  }

  /** Ends every partition and isolation. Faults and interceptors stay. */
  public void heal() {
    blockedLinks.clear();
    isolatedNodeIds.clear();
  }

  /** Defers matching messages. Release the result to delay them, or cancel it to drop them. */
  public Interceptor hold(Predicate<Envelope> filter) {
    return addInterceptor(new Interceptor(this, filter, true));
  }

  /** Drops matching messages until the result is cancelled. */
  public Cancellable drop(Predicate<Envelope> filter) {
    return hold(filter);
  }

  /** Copies matching messages for inspection or replay, without affecting their delivery. */
  public Interceptor record(Predicate<Envelope> filter) {
    return addInterceptor(new Interceptor(this, filter, false));
  }

  /** Delivers a message at once, regardless of interceptors, faults and partitions. */
  public void deliver(Envelope envelope) {
    events.add(0, null, () -> passToReceiver(envelope));
  }

  public long getDeliveredCount() {
    return deliveredCount;
  }

  /** Returns a hash of the time, endpoints and payload of every delivery so far. */
  public long getTraceHash() {
    return traceHash * 31 + payloadChecksum.getValue();
  }

  private Interceptor addInterceptor(Interceptor interceptor) {
    interceptors.add(interceptor);
    return interceptor;
  }

  void removeInterceptor(Interceptor interceptor) {
    interceptors.remove(interceptor);
  }

  /** Sends one loop iteration's messages. Those for one receiver arrive together, as a frame. */
  void send(List<Envelope> envelopes) {
    List<List<Envelope>> frames = new ArrayList<>(4);
    for (Envelope envelope : envelopes) {
      if (!isDeferred(envelope) && !isBlocked(envelope) && !injectFaults(envelope)) {
        addToFrame(frames, envelope);
      }
    }
    for (List<Envelope> frame : frames) {
      int sender = frame.getFirst().senderNodeId();
      int receiver = frame.getFirst().receiverNodeId();
      long link = toLink(sender, receiver);
      long latencyUs =
          random.nextLong(minLatencyUs, maxLatencyUs + 1)
              + 1000L * linkDelaysMs.applyAsInt(sender, receiver)
              + (sender == receiver ? 0 : sendDelaysUsByNode.get(sender));
      long arrivalUs = Math.max(events.nowUs() + latencyUs, lastArrivalUsByLink.get(link));
      lastArrivalUsByLink.put(link, arrivalUs);
      events.add(arrivalUs - events.nowUs(), null, () -> frame.forEach(this::arriveInFrame));
    }
  }

  /** The last fragment of a message arrives some frames after its first. */
  private void arriveInFrame(Envelope envelope) {
    if (envelope.segments() == null) {
      arrive(envelope);
      return;
    }
    long link = toLink(envelope.senderNodeId(), envelope.receiverNodeId());
    long arrivalUs =
        Math.max(
            events.nowUs() + random.nextLong(MAX_FRAGMENT_DELAY_US),
            lastFragmentArrivalUsByLink.get(link));
    lastFragmentArrivalUsByLink.put(link, arrivalUs);
    events.add(arrivalUs - events.nowUs(), null, () -> arrive(envelope));
  }

  private static void addToFrame(List<List<Envelope>> frames, Envelope envelope) {
    for (List<Envelope> frame : frames) {
      if (frame.getFirst().receiverNodeId() == envelope.receiverNodeId()) {
        frame.add(envelope);
        return;
      }
    }
    List<Envelope> frame = new ArrayList<>();
    frame.add(envelope);
    frames.add(frame);
  }

  private boolean isDeferred(Envelope envelope) {
    boolean deferred = false;
    for (Interceptor interceptor : interceptors) {
      deferred |= interceptor.intercept(envelope);
    }
    return deferred;
  }

  private boolean isBlocked(Envelope envelope) {
    int sender = envelope.senderNodeId();
    int receiver = envelope.receiverNodeId();
    return sender != receiver
        && (isolatedNodeIds.contains(sender)
            || isolatedNodeIds.contains(receiver)
            || blockedLinks.contains(toLink(sender, receiver)));
  }

  /** Returns whether a fault took the message out of its frame. */
  private boolean injectFaults(Envelope envelope) {
    if (drawEvent(faults.replayProbability())) {
      arriveLater(envelope, faults.maxReplayDelayMs());
    }
    if (drawEvent(faults.delayProbability())) {
      arriveLater(envelope, faults.maxDelayMs());
      return true;
    }
    return drawEvent(faults.lossProbability());
  }

  private boolean drawEvent(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  private void arriveLater(Envelope envelope, long maxDelayMs) {
    long delayUs = (long) (1000 * StrictMath.pow((double) maxDelayMs, random.nextDouble()));
    events.add(minLatencyUs + delayUs, null, () -> arrive(envelope));
  }

  private void arrive(Envelope envelope) {
    if (!isBlocked(envelope)) {
      passToReceiver(envelope);
    }
  }

  private void passToReceiver(Envelope envelope) {
    SimulatedNode receiver = nodes.apply(envelope.receiverNodeId());
    if (receiver != null) {
      deliveredCount++;
      traceHash =
          traceHash * 1_000_003 + events.nowUs() + toLink(receiver.id(), envelope.address());
      payloadChecksum.update(envelope.payload());
      receiver.receive(envelope);
    }
  }

  private static long toLink(int senderNodeId, int receiverNodeId) {
    return (long) senderNodeId << 32 | Integer.toUnsignedLong(receiverNodeId);
  }
}
