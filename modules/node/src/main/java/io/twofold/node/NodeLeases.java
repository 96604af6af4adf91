package io.twofold.node;

import io.twofold.replication.Endpoint;
import io.twofold.replication.external.DatabaseLease;
import io.twofold.replication.external.NodeLease;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.NodeRuntime;
import io.twofold.topology.ChecksummedFile;
import io.twofold.topology.identity.ClusterIdentityException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Renews a node's {@link NodeLease} in each database, and learns which holders are its peers. */
public final class NodeLeases implements NodeLease.Registry {
  /** Keeps a known copy from starting again, when its original might be down (R57). */
  public static final String COPY_MARKER_FILE_NAME = "copied-node";

  private static final int HOLDER_REQUEST_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 56;
  private static final int HOLDER_RESPONSE_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 57;
  private static final long ACQUISITION_INTERVAL_MS = 250;

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final String holder;
  private final LongSupplier nanoClock;
  private final ChecksummedFile copyMarker;
  private final List<NodeLease> leases = new CopyOnWriteArrayList<>();
  private volatile IntPredicate formerMemberCheck = _ -> false;

  /** Only a process at a member's stored address can send a message (R42). */
  private final Map<Integer, String> peerHolders = new ConcurrentHashMap<>();

  /**
   * Throws {@link ClusterIdentityException} if the directory is a known copy.
   *
   * @param holder differs between any two processes that can run at the same time
   */
  public NodeLeases(NodeRuntime runtime, String holder, LongSupplier nanoClock) throws IOException {
    this.runtime = runtime;
    this.loop = runtime.loops().getFirst();
    this.holder = holder;
    this.nanoClock = nanoClock;
    this.copyMarker = new ChecksummedFile(runtime.disk(), "", COPY_MARKER_FILE_NAME);
    if (copyMarker.exists()) {
      ByteReader reason = copyMarker.read();
      throw createCopyError(reason == null ? "the node has another process" : reason.readString());
    }
  }

  /** Call before {@link #startRenewal}. Does not contact the database. */
  @Override
  public NodeLease addLease(String databaseName, NodeLease.Store store) {
    NodeLease lease =
        new NodeLease(
            databaseName,
            store,
            new NodeLease.Claimant(
                runtime.nodeId(),
                holder,
                this::listPeerHolders,
                nodeId -> formerMemberCheck.test(nodeId),
                this::haltAsCopy),
            nanoClock);
    leases.add(lease);
    return lease;
  }

  /**
   * Polls each database once the cluster is founded. A node that stops leaves its records, so that
   * its restart has precedence over a copy.
   */
  public void startRenewal(Node node) {
    formerMemberCheck = node::isFormerMember;
    if (leases.isEmpty()) {
      return;
    }
    long startNanos = nanoClock.getAsLong();
    node.setCopyCheck(() -> findCopySuspicion(startNanos));
    Executor worker = runtime.createWorker("node-lease", leases.size());
    loop.execute(
        () -> {
          loop.register(
              HOLDER_REQUEST_ADDRESS,
              (nodeId, _) ->
                  loop.send(nodeId, HOLDER_RESPONSE_ADDRESS, writer -> writer.writeString(holder)));
          loop.register(
              HOLDER_RESPONSE_ADDRESS,
              (nodeId, response) -> peerHolders.put(nodeId, response.readString()));
          leases.forEach(lease -> pollRepeatedly(worker, lease, node));
        });
  }

  private @Nullable String findCopySuspicion(long startNanos) {
    boolean isAwaitingFirstPoll =
        nanoClock.getAsLong() - startNanos < NodeLease.FIRST_POLL_TIMEOUT.toNanos();
    return leases.stream()
            .anyMatch(lease -> lease.hasPolled() ? lease.mayBeCopy() : isAwaitingFirstPoll)
        ? "checking that no other data directory renews this node's lease on the databases"
        : null;
  }

  /** Also asks all peers again, since one may have rebooted. */
  private Collection<String> listPeerHolders() {
    loop.execute(
        () -> runtime.getPeerIdentities().keySet().stream().sorted().forEach(this::requestHolder));
    return List.copyOf(peerHolders.values());
  }

  private void requestHolder(int nodeId) {
    loop.send(nodeId, HOLDER_REQUEST_ADDRESS, _ -> {});
  }

  private void haltAsCopy(String reason) {
    ClusterIdentityException error = createCopyError(reason);
    try {
      copyMarker.write(writer -> writer.writeString(reason));
    } catch (IOException e) {
      error.addSuppressed(e);
    }
    runtime.halt(error);
  }

  private void pollRepeatedly(Executor worker, NodeLease lease, Node node) {
    // Lets the first call to the database succeed, although a peer has just written its record.
    runtime.getPeerIdentities().keySet().stream()
        .filter(nodeId -> !peerHolders.containsKey(nodeId))
        .sorted()
        .forEach(this::requestHolder);

    worker.execute(
        () -> {
          node.findFoundingId().ifPresent(id -> pollLease(lease, id));
          long delayMs =
              lease.isHeld() ? DatabaseLease.RENEWAL_INTERVAL.toMillis() : ACQUISITION_INTERVAL_MS;
          loop.execute(() -> loop.schedule(delayMs, () -> pollRepeatedly(worker, lease, node)));
        });
  }

  /** An acceptance is used up once all leases are held, so that no later copy inherits it. */
  private void pollLease(NodeLease lease, String foundingId) {
    try {
      if (!runtime.disk().list("").contains(NodeLease.ACCEPT_MOVE_FILE_NAME)) {
        lease.pollStore(foundingId);
      } else if (lease.tryAcceptMove(foundingId) && leases.stream().allMatch(NodeLease::isHeld)) {
        deleteAcceptance();
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read or delete " + NodeLease.ACCEPT_MOVE_FILE_NAME, e);
    }
  }

  private synchronized void deleteAcceptance() throws IOException {
    if (runtime.disk().list("").contains(NodeLease.ACCEPT_MOVE_FILE_NAME)) {
      runtime.disk().delete(NodeLease.ACCEPT_MOVE_FILE_NAME);
      runtime.disk().syncDirectory("");
    }
  }

  private static ClusterIdentityException createCopyError(String reason) {
    return new ClusterIdentityException(
        ("%s, so this data directory is a copy; to copy a cluster, use backup and restore. If the"
                + " other directory will never start again, delete the file %s from this one")
            .formatted(reason, COPY_MARKER_FILE_NAME));
  }
}
