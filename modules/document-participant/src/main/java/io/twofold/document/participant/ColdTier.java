package io.twofold.document.participant;

import io.twofold.document.cold.ColdSource;
import io.twofold.document.store.ColdHeads;
import io.twofold.replication.ReplicatedStore;
import java.util.function.Predicate;

/** What a node's cold tier gives to the leaders of its document shards. */
public interface ColdTier {
  ColdSource getSource();

  /** Starts to move a shard's documents, until its leadership ends. */
  void startMover(ReplicatedStore host, ColdHeads heads, Predicate<byte[]> isLocked);
}
