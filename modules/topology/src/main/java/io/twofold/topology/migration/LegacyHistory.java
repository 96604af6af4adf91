package io.twofold.topology.migration;

import static java.util.Objects.requireNonNull;

import io.twofold.model.Catalog;
import io.twofold.raft.log.migration.LogSample;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Checksums;
import io.twofold.topology.metadata.CatalogCodec;
import io.twofold.topology.metadata.ClusterMetadata;
import java.util.ArrayDeque;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What shows the cluster of a data directory that release 0.1.0 wrote without an id (R20): replicas
 * of one cluster hold the same commands at the same indexes, and those of two clusters do not.
 *
 * @param samples by Raft group id, and the node's copy of the catalog under {@link #CATALOG_ID}
 */
public record LegacyHistory(Map<Integer, LogSample> samples) {
  /** No Raft group has this id. */
  static final int CATALOG_ID = -1;

  private enum Comparison {
    /** The last command that both samples have is equal. */
    EQUAL,
    /** Neither log has anything that the other is known to lack. */
    NO_EVIDENCE,
    /** One cluster has this too, after an election or with a replica that is far behind. */
    DIFFERENT,
    /** Two commands have the same index and term, which one cluster never has. */
    CONTRADICTORY
  }

  public static LegacyHistory create(
      Map<Integer, LogSample> logs, @Nullable ClusterMetadata metadata) {
    Map<Integer, LogSample> samples = new TreeMap<>(logs);
    if (metadata != null) {
      samples.put(CATALOG_ID, sampleCatalog(metadata.catalog()));
    }
    return new LegacyHistory(samples);
  }

  private static LogSample sampleCatalog(Catalog catalog) {
    ByteWriter writer = new ByteWriter();
    CatalogCodec.encode(catalog, writer);
    int crc = Checksums.computeCrc(writer.array(), 0, writer.size());
    return new LogSample(
        catalog.version(), List.of(new LogSample.Command(catalog.version(), 0, crc)));
  }

  /**
   * Returns whether the nodes with this history are a majority of each shard's replicas. With one
   * replica no peer has the shards, so one other member must have the catalog, unless the operator
   * deleted all their copies.
   */
  boolean isConfirmedBy(List<LegacyHistory> peers, int replicaCount, int memberCount) {
    List<LegacyHistory> agreeing = peers.stream().filter(this::agreesWith).toList();
    long catalogCount =
        memberCount - peers.stream().filter(peer -> !peer.samples.containsKey(CATALOG_ID)).count();
    return samples.keySet().stream()
        .allMatch(
            id ->
                1 + agreeing.stream().filter(peer -> peer.samples.containsKey(id)).count()
                    >= (id == CATALOG_ID ? Math.min(2, catalogCount) : replicaCount / 2 + 1));
  }

  /**
   * Returns the nodes that a chain of agreeing histories links to {@code nodeId}, in ascending
   * order. A peer without a catalog links nobody, since it agrees with any node of other shards.
   */
  static Set<Integer> findLinkedNodeIds(int nodeId, Map<Integer, LegacyHistory> histories) {
    return findConnectedNodeIds(
        nodeId,
        histories,
        LegacyHistory::agreesWith,
        history -> history.samples.containsKey(CATALOG_ID));
  }

  /**
   * Returns the nodes that a chain of common shards links to {@code nodeId}, in ascending order.
   */
  static Set<Integer> findNodeIdsLinkedByShards(int nodeId, Map<Integer, LegacyHistory> histories) {
    return findConnectedNodeIds(nodeId, histories, LegacyHistory::sharesShardsWith, _ -> true);
  }

  private static Set<Integer> findConnectedNodeIds(
      int nodeId,
      Map<Integer, LegacyHistory> histories,
      BiPredicate<LegacyHistory, LegacyHistory> areLinked,
      Predicate<LegacyHistory> extendsChain) {
    Set<Integer> linkedIds = new TreeSet<>(List.of(nodeId));
    Queue<LegacyHistory> pending = new ArrayDeque<>(List.of(requireNonNull(histories.get(nodeId))));
    while (!pending.isEmpty()) {
      LegacyHistory linked = pending.remove();
      histories.forEach(
          (id, other) -> {
            if (areLinked.test(linked, other) && linkedIds.add(id) && extendsChain.test(other)) {
              pending.add(other);
            }
          });
    }
    return linkedIds;
  }

  /** An idle shard is no evidence, unless neither node has a shard that the other lacks. */
  private boolean sharesShardsWith(LegacyHistory peer) {
    Set<Integer> groupIds = listGroupIds();
    return agreesWith(peer)
        && (groupIds.equals(peer.listGroupIds())
            || groupIds.stream()
                .anyMatch(
                    id -> {
                      LogSample other = peer.samples.get(id);
                      return other != null
                          && compareSamples(requireNonNull(samples.get(id)), other)
                              == Comparison.EQUAL;
                    }));
  }

  private Set<Integer> listGroupIds() {
    return samples.keySet().stream().filter(id -> id != CATALOG_ID).collect(Collectors.toSet());
  }

  /** One equal sample is no proof, because two clusters may have created the same tables. */
  private boolean agreesWith(LegacyHistory peer) {
    int equalCount = 0;
    int differentCount = 0;
    for (Map.Entry<Integer, LogSample> own : samples.entrySet()) {
      LogSample other = peer.samples.get(own.getKey());
      switch (other == null ? Comparison.NO_EVIDENCE : compareSamples(own.getValue(), other)) {
        case EQUAL -> equalCount++;
        case DIFFERENT -> differentCount++;
        case NO_EVIDENCE -> {}
        case CONTRADICTORY -> {
          return false;
        }
      }
    }
    return differentCount == 0 || equalCount > differentCount;
  }

  private static Comparison compareSamples(LogSample first, LogSample second) {
    for (LogSample.Command command : first.commands()) {
      for (LogSample.Command other : second.commands()) {
        if (command.equals(other)) {
          return Comparison.EQUAL;
        }
        if (command.index() == other.index()) {
          return command.term() == other.term() ? Comparison.CONTRADICTORY : Comparison.DIFFERENT;
        }
      }
    }
    // A replica of an idle shard may have discarded the entries that another one retains.
    boolean isIdle =
        first.lastIndex() == second.lastIndex()
            ? first.commands().isEmpty() || second.commands().isEmpty()
            : first.commands().isEmpty() && second.commands().isEmpty();
    return isIdle ? Comparison.NO_EVIDENCE : Comparison.DIFFERENT;
  }

  public String toText() {
    ByteWriter writer = new ByteWriter();
    samples.forEach((id, sample) -> sample.encode(writer.writeInt(id)));
    return Base64.getEncoder().encodeToString(writer.toByteArray());
  }

  static LegacyHistory parseText(String text) {
    Map<Integer, LogSample> samples = new TreeMap<>();
    ByteReader reader = new ByteReader(Base64.getDecoder().decode(text));
    while (reader.hasRemaining()) {
      samples.put(reader.readInt(), LogSample.decode(reader));
    }
    return new LegacyHistory(samples);
  }
}
