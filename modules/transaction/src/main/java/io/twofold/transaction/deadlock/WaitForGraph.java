package io.twofold.transaction.deadlock;

import static java.util.Objects.requireNonNull;

import io.twofold.transaction.AttemptId;
import io.twofold.transaction.lock.Conflict;
import io.twofold.transaction.lock.Contender;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of who waits for whom, and the choice of victims that leaves it without cycles.
 *
 * <p>Attempts point to the conflicts that they wait in, and conflicts to their holders, so a hot
 * key costs waiters plus holders edges rather than their product.
 */
final class WaitForGraph {
  /**
   * An attempt counts as this much younger for each other that waits for it. One abort of a wide
   * reader then replaces thousands, one search each, of the writers that queue behind it.
   */
  private static final int AGE_PENALTY_PER_WAITER_MS = 4;

  /** A retry keeps its age, so with this bound it eventually wins every deadlock. */
  private static final int MAX_AGE_PENALTY_MS = 1_000;

  /** So few waiters are no queue, and cost no age. */
  private static final int UNPENALIZED_WAITER_COUNT = 4;

  /** The victim of a cycle, and the keys on that cycle. */
  record Deadlock(Contender victim, List<String> keyDescriptions) {}

  /** An attempt or a conflict, with its state in the depth-first search. */
  private static final class Vertex {
    final @Nullable Contender contender;
    final @Nullable Conflict conflict;
    final List<Vertex> successors = new ArrayList<>(2);
    int nextSuccessorIndex;

    /** The waiters in all conflicts in which this attempt is a holder. */
    int blockedWaiterCount;

    /** The index in the search path, or -1. */
    int pathIndex = -1;

    /** Whether the vertex is a victim, or reaches no cycle. */
    boolean isFinished;

    Vertex(@Nullable Contender contender, @Nullable Conflict conflict) {
      this.contender = contender;
      this.conflict = conflict;
    }

    Contender getPenalizedContender() {
      long penaltyMs =
          Math.clamp(
              (long) AGE_PENALTY_PER_WAITER_MS * (blockedWaiterCount - UNPENALIZED_WAITER_COUNT),
              0,
              MAX_AGE_PENALTY_MS);
      return new Contender(
          requireNonNull(contender).attempt(), contender.startTimeMs() + penaltyMs);
    }
  }

  private final Map<AttemptId, Vertex> waitingAttempts = new LinkedHashMap<>();
  private final List<Vertex> path = new ArrayList<>();
  private final List<Deadlock> deadlocks = new ArrayList<>();

  private WaitForGraph() {}

  /** Returns victims whose aborts break every cycle that avoids the attempts already aborting. */
  static List<Deadlock> findDeadlocks(List<Conflict> conflicts, Predicate<AttemptId> isAborting) {
    WaitForGraph graph = new WaitForGraph();
    graph.addEdges(conflicts, isAborting);
    // A vertex that a search leaves unfinished was unvisited before it, so it is a later root.
    for (Vertex root : graph.waitingAttempts.values()) {
      graph.searchFrom(root);
    }
    return graph.deadlocks;
  }

  private void addEdges(List<Conflict> conflicts, Predicate<AttemptId> isAborting) {
    List<Vertex> conflictVertices = new ArrayList<>(conflicts.size());
    for (Conflict conflict : conflicts) {
      Vertex vertex = new Vertex(null, conflict);
      conflictVertices.add(vertex);
      for (Contender waiter : conflict.waiters()) {
        if (!isAborting.test(waiter.attempt())) {
          waitingAttempts
              .computeIfAbsent(waiter.attempt(), _ -> new Vertex(waiter, null))
              .successors
              .add(vertex);
        }
      }
    }
    for (Vertex vertex : conflictVertices) {
      for (Contender holder : requireNonNull(vertex.conflict).holders()) {
        Vertex waitingHolder = waitingAttempts.get(holder.attempt());
        if (waitingHolder != null) {
          vertex.successors.add(waitingHolder);
          waitingHolder.blockedWaiterCount += vertex.conflict.waiters().size();
        }
      }
    }
  }

  private void searchFrom(Vertex root) {
    if (!root.isFinished) {
      pushVertex(root);
    }
    while (!path.isEmpty()) {
      Vertex vertex = path.getLast();
      if (vertex.nextSuccessorIndex == vertex.successors.size()) {
        vertex.isFinished = true;
        truncatePath(vertex.pathIndex);
        continue;
      }
      // The index advances only past finished successors, so a truncated search can resume.
      Vertex successor = vertex.successors.get(vertex.nextSuccessorIndex);
      if (successor.isFinished) {
        vertex.nextSuccessorIndex++;
      } else if (successor.pathIndex < 0) {
        pushVertex(successor);
      } else {
        breakCycle(path.subList(successor.pathIndex, path.size()));
      }
    }
  }

  private void breakCycle(List<Vertex> cycle) {
    Vertex victim = null;
    List<String> keyDescriptions = new ArrayList<>();
    for (Vertex vertex : cycle) {
      if (vertex.contender == null) {
        keyDescriptions.add(requireNonNull(vertex.conflict).keyDescription());
      } else if (victim == null
          || vertex.getPenalizedContender().isYoungerThan(victim.getPenalizedContender())) {
        victim = vertex;
      }
    }
    requireNonNull(victim).isFinished = true;
    deadlocks.add(new Deadlock(requireNonNull(victim.contender), keyDescriptions));
    truncatePath(victim.pathIndex);
  }

  private void pushVertex(Vertex vertex) {
    vertex.pathIndex = path.size();
    path.add(vertex);
  }

  private void truncatePath(int size) {
    while (path.size() > size) {
      path.removeLast().pathIndex = -1;
    }
  }
}
