package io.twofold.topology.health;

import static java.util.Objects.requireNonNull;

import io.twofold.runtime.EventLoop;
import io.twofold.topology.NodeConfig;
import io.twofold.topology.health.LinkReport.PeerStates;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the <em>impaired</em> nodes, which should not lead because links between coordinators and
 * participants are cut or slow. Raft cannot notice that, since a shard's replicas may still reach
 * each other in time.
 *
 * <p>Each node reports its impaired links to all others and takes a cover of the reported graph. So
 * a node's peers reach the verdict without its help. The reports also yield the {@link
 * RelayRoutes}. Runs on one loop, except for the queries.
 */
public final class LinkMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(LinkMonitor.class);

  /**
   * A slow link exceeds its zone's baseline by this time, and also exceeds a multiple of the
   * cluster's median.
   */
  private static final long MIN_SLOW_ROUND_TRIP_MS = 75;

  private static final int SLOW_ROUND_TRIP_FACTOR = 4;

  /** The first reports of a dead node would otherwise count against their senders. */
  private static final int VERDICT_DELAY_INTERVALS = 3;

  /** For this long a returning node, and not the last peer that it reaches, covers its links. */
  private static final int SUSPICION_INTERVALS = 30;

  /** For this long after its start or an impairment, a node may be short of processor time. */
  private static final int UNSTABLE_INTERVALS = 150;

  private final EventLoop loop;
  private final int address;
  private final Link ownLink;
  private final Map<Integer, NodeConfig> nodes = new TreeMap<>();
  private final Map<Integer, Link> links = new TreeMap<>();

  /** For each node of the present cover, the number of consecutive intervals in it. */
  private final Map<Integer, Integer> coverDurations = new TreeMap<>();

  private final Map<Integer, Long> suspicionEndIntervals = new TreeMap<>();
  private final Map<Integer, Long> lastImpairedIntervals = new ConcurrentHashMap<>();
  private final Map<Integer, Long> peakRoundTripsMs = new ConcurrentHashMap<>();
  private final RelayRoutes relayRoutes = new RelayRoutes();
  private final BackloggedLinks backlogs = new BackloggedLinks();
  private final AtomicLong intervalCount = new AtomicLong();
  private volatile Set<Integer> impairedNodeIds = Set.of();
  private long slowRoundTripMs;
  private volatile long maxBaselineMs;
  private volatile boolean isCutOff;

  LinkMonitor(EventLoop loop, int address) {
    this.loop = loop;
    this.address = address;
    ownLink = new Link(loop.nowMs());
    loop.register(
        address, (senderNodeId, reader) -> onReport(senderNodeId, LinkReport.decode(reader)));
  }

  /** Returns whether transactions would suffer if this node led a shard. Thread-safe. */
  public boolean isImpaired(int nodeId) {
    return impairedNodeIds.contains(nodeId);
  }

  /**
   * Returns the round trip of the local node's links if it is impaired although no link to an
   * unimpaired node is silent, or else 0.
   */
  long getSlowRoundTripMs() {
    return slowRoundTripMs;
  }

  /** Returns whether a node has been unimpaired for long enough to take more load. Thread-safe. */
  public boolean isStable(int nodeId) {
    return intervalCount.get() - lastImpairedIntervals.getOrDefault(nodeId, 0L)
        >= UNSTABLE_INTERVALS;
  }

  /** Returns whether so many nodes were impaired lately that the cause is load. Thread-safe. */
  public boolean isImpairmentWidespread() {
    long unstableCount = peakRoundTripsMs.keySet().stream().filter(id -> !isStable(id)).count();
    return unstableCount > 1 + peakRoundTripsMs.size() / 10;
  }

  /** Returns the round trip to the farthest zone, without queues. Thread-safe. */
  public long getMaxBaselineMs() {
    return maxBaselineMs;
  }

  /** Returns the longest round trip to a peer in the last seconds, queues included. Thread-safe. */
  public long getPeakRoundTripMs(int nodeId) {
    return peakRoundTripsMs.getOrDefault(nodeId, 0L);
  }

  /** Returns whether the local node is impaired by cut links, and not by slowness. Thread-safe. */
  public boolean isCutOff() {
    return isCutOff;
  }

  /** See {@link RelayRoutes#getNextHopId}. */
  int getNextHopId(int nodeId) {
    return relayRoutes.getNextHopId(nodeId);
  }

  /** See {@link RelayRoutes#isSecondHopSaturated}. */
  boolean isSecondHopSaturated(int nodeId) {
    return relayRoutes.isSecondHopSaturated(nodeId);
  }

  /** Returns whether a node is a peer that has not been removed. */
  boolean isMonitored(int nodeId) {
    return links.containsKey(nodeId);
  }

  void setMembers(List<NodeConfig> members) {
    nodes.clear();
    members.forEach(node -> nodes.put(node.id(), node));
    links.keySet().retainAll(nodes.keySet());
    peakRoundTripsMs.keySet().retainAll(nodes.keySet());
    nodes.keySet().forEach(nodeId -> links.computeIfAbsent(nodeId, _ -> new Link(loop.nowMs())));
    links.remove(loop.nodeId());
  }

  /** {@code pauseMs} is the longest recent pause of the local node. */
  void onHeartbeatInterval(long pauseMs) {
    intervalCount.incrementAndGet();
    long medianRoundTripMs =
        computeMedian(links.values().stream().map(Link::getRoundTripMs).toList());
    long maxRoundTripMs = computeMaxRoundTripMs(medianRoundTripMs);
    ownLink.onInterval(maxRoundTripMs, 0);
    long ownRoundTripMs = Math.max(ownLink.getDelayMs(), pauseMs);
    links.forEach((nodeId, link) -> link.setOverloadMs(loop.getLinkOverloadMs(nodeId)));
    Map<String, Long> baselinesMs = computeBaselinesMs();
    maxBaselineMs = baselinesMs.values().stream().reduce(0L, Math::max);
    links.forEach(
        (nodeId, link) -> {
          long baselineMs = baselinesMs.getOrDefault(getZone(nodeId), 0L);
          link.onInterval(
              Math.max(maxRoundTripMs, baselineMs + MIN_SLOW_ROUND_TRIP_MS), ownRoundTripMs);
        });
    loop.send(loop.nodeId(), address, ownLink.createReport(loop.nowMs(), 0, 0, PeerStates.HEALTHY));
    links.forEach((nodeId, link) -> peakRoundTripsMs.put(nodeId, link.getPeakRoundTripMs()));
    List<Integer> saturatedIds = listPeers((nodeId, _) -> loop.isLinkSaturated(nodeId));
    List<Integer> overloadedIds =
        listPeers((nodeId, link) -> link.isOverloaded() || loop.hasBulkBacklog(nodeId));
    backlogs.startInterval();
    backlogs.addLinks(loop.nodeId(), saturatedIds, overloadedIds);
    forEachReport(
        (nodeId, peers) -> backlogs.addLinks(nodeId, peers.saturatedIds(), peers.overloadedIds()));
    PeerStates ownPeers =
        new PeerStates(
            listImpairedPeers(),
            listPeers((_, link) -> link.isSilent()),
            saturatedIds,
            overloadedIds);
    links.forEach(
        (nodeId, link) ->
            loop.send(
                nodeId,
                address,
                link.createReport(loop.nowMs(), medianRoundTripMs, ownRoundTripMs, ownPeers)));
    relayRoutes.selectRelays(loop.nodeId(), nodes.values(), links);
    publishVerdict(findImpairedNodes(collectImpairedLinks(ownPeers)), ownPeers.impairedIds());
    boolean isSlow = isImpaired(loop.nodeId()) && impairedNodeIds.containsAll(ownPeers.silentIds());
    slowRoundTripMs = isSlow ? Math.max(medianRoundTripMs, MIN_SLOW_ROUND_TRIP_MS) : 0;
  }

  /** Returns the shortest round trip to any node of each zone, which its distance explains. */
  private Map<String, Long> computeBaselinesMs() {
    Map<String, Long> baselinesMs = new TreeMap<>();
    links.forEach(
        (nodeId, link) ->
            link.findMinRoundTripMs()
                .ifPresent(
                    roundTripMs -> baselinesMs.merge(getZone(nodeId), roundTripMs, Math::min)));
    return baselinesMs;
  }

  private String getZone(int nodeId) {
    return requireNonNull(nodes.get(nodeId)).zone();
  }

  private List<Integer> listPeers(BiPredicate<Integer, Link> filter) {
    return links.entrySet().stream()
        .filter(entry -> filter.test(entry.getKey(), entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Calls {@code action} with the sender and the content of each recent report. */
  private void forEachReport(BiConsumer<Integer, PeerStates> action) {
    links.forEach(
        (nodeId, link) -> {
          LinkReport report = link.findReport();
          if (report != null) {
            action.accept(nodeId, report.peers());
          }
        });
  }

  private void onReport(int senderNodeId, LinkReport report) {
    Link link = senderNodeId == loop.nodeId() ? ownLink : links.get(senderNodeId);
    if (link != null) {
      link.onReport(report, loop.nowMs());
    }
  }

  /** A wide-area or overloaded cluster is slow everywhere, and moving leaders would not help. */
  private long computeMaxRoundTripMs(long ownMedianMs) {
    List<Long> medians = new ArrayList<>(List.of(ownMedianMs));
    for (Link link : links.values()) {
      LinkReport report = link.findReport();
      if (report != null) {
        medians.add(report.medianRoundTripMs());
      }
    }
    return Math.max(MIN_SLOW_ROUND_TRIP_MS, SLOW_ROUND_TRIP_FACTOR * computeMedian(medians));
  }

  private List<Integer> listImpairedPeers() {
    NodeConfig self = nodes.get(loop.nodeId());
    List<Integer> peerIds = new ArrayList<>();
    for (NodeConfig peer : nodes.values()) {
      Link link = links.get(peer.id());
      if (self != null
          && link != null
          && (link.isImpaired() || (link.isOverloaded() && !isBacklogWidespread(peer.id())))
          && ImpairedLinks.carriesTransactions(self, peer)) {
        peerIds.add(peer.id());
      }
    }
    return peerIds;
  }

  private boolean isBacklogWidespread(int peerId) {
    return backlogs.hasOtherBacklog(peerId, loop.nodeId())
        && backlogs.hasOtherBacklog(loop.nodeId(), peerId);
  }

  private ImpairedLinks collectImpairedLinks(PeerStates ownPeers) {
    ImpairedLinks graph = new ImpairedLinks(nodes);
    ownPeers.impairedIds().forEach(peerId -> graph.addLink(loop.nodeId(), peerId));
    forEachReport(
        (nodeId, peers) -> peers.impairedIds().forEach(peerId -> graph.addLink(nodeId, peerId)));
    graph.countSilentPeers(ownPeers.silentIds());
    forEachReport((_, peers) -> graph.countSilentPeers(peers.silentIds()));
    return graph;
  }

  private Set<Integer> findImpairedNodes(ImpairedLinks graph) {
    long interval = intervalCount.get();
    suspicionEndIntervals.values().removeIf(endInterval -> endInterval <= interval);
    Set<Integer> cover = graph.findCover(suspicionEndIntervals.keySet());
    cover.addAll(backlogs.findBottlenecks());
    coverDurations.keySet().retainAll(cover);
    Set<Integer> verdict = new TreeSet<>();
    for (int nodeId : cover) {
      if (coverDurations.merge(nodeId, 1, Integer::sum) >= VERDICT_DELAY_INTERVALS) {
        verdict.add(nodeId);
        lastImpairedIntervals.put(nodeId, interval);
      }
    }
    // Only a node's own share renews a suspicion, so all nodes converge on the same cover.
    for (int nodeId : graph.findCover(Set.of())) {
      if (verdict.contains(nodeId)) {
        suspicionEndIntervals.put(nodeId, interval + SUSPICION_INTERVALS);
      }
    }
    return verdict;
  }

  private void publishVerdict(Set<Integer> verdict, List<Integer> impairedPeerIds) {
    if (!verdict.equals(impairedNodeIds)) {
      LOG.info("node {} finds nodes {} impaired by cut or slow links", loop.nodeId(), verdict);
      impairedNodeIds = verdict;
    }
    isCutOff =
        verdict.contains(loop.nodeId())
            && impairedPeerIds.stream()
                .filter(peerId -> !verdict.contains(peerId))
                .map(links::get)
                .anyMatch(link -> link != null && link.isCut());
  }

  /** Returns the lower median, or 0 of no values. */
  private static long computeMedian(List<Long> values) {
    List<Long> sorted = new ArrayList<>(values);
    Collections.sort(sorted);
    return sorted.isEmpty() ? 0 : sorted.get((sorted.size() - 1) / 2);
  }
}
