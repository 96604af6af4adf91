package io.twofold.transaction;

import io.twofold.transaction.ScannedRanges.Range;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An interval tree of key ranges. It is a treap whose priorities follow from the order of
 * insertion, so a seed replays it.
 */
@SuppressWarnings("ReferenceEquality") // Nodes have identity.
final class RangeIndex<N extends RangeIndex.Node<N>> {
  private @Nullable N root;
  private long nextSequence;

  /** An element of one index. */
  abstract static class Node<N extends Node<N>> {
    final Range range;

    /** Rises with each insertion. */
    long sequence;

    /** The highest {@link Range#toKey} of its subtree. */
    byte[] maxToKey;

    @Nullable N left;
    @Nullable N right;

    Node(Range range) {
      this.range = range;
      this.maxToKey = range.toKey();
    }
  }

  boolean isEmpty() {
    return root == null;
  }

  void add(N node) {
    node.sequence = nextSequence++;
    root = insertNode(root, node);
  }

  /** Does nothing if {@code node} was removed before. */
  void remove(N node) {
    root = removeNode(root, node);
  }

  /**
   * Adds to {@code found} the ranges that end after {@code fromKey} and start before {@code toKey}.
   */
  void findOverlapping(byte[] fromKey, byte[] toKey, List<N> found) {
    collectNodes(root, fromKey, toKey, found);
  }

  private void collectNodes(@Nullable N tree, byte[] fromKey, byte[] toKey, List<N> found) {
    if (tree == null || Arrays.compareUnsigned(tree.maxToKey, fromKey) <= 0) {
      return;
    }
    collectNodes(tree.left, fromKey, toKey, found);
    if (Arrays.compareUnsigned(tree.range.fromKey(), toKey) < 0) {
      if (Arrays.compareUnsigned(tree.range.toKey(), fromKey) > 0) {
        found.add(tree);
      }
      collectNodes(tree.right, fromKey, toKey, found);
    }
  }

  private N insertNode(@Nullable N tree, N node) {
    if (tree == null) {
      return node;
    }
    N child;
    if (precedes(node, tree)) {
      child = insertNode(tree.left, node);
      if (!hasHigherPriority(child, tree)) {
        return setChildren(tree, child, tree.right);
      }
      return setChildren(child, child.left, setChildren(tree, child.right, tree.right));
    }
    child = insertNode(tree.right, node);
    if (!hasHigherPriority(child, tree)) {
      return setChildren(tree, tree.left, child);
    }
    return setChildren(child, setChildren(tree, tree.left, child.left), child.right);
  }

  private @Nullable N removeNode(@Nullable N tree, N node) {
    if (tree == null) {
      return null;
    }
    if (tree == node) {
      N merged = mergeTrees(node.left, node.right);
      setChildren(node, null, null);
      return merged;
    }
    return precedes(node, tree)
        ? setChildren(tree, removeNode(tree.left, node), tree.right)
        : setChildren(tree, tree.left, removeNode(tree.right, node));
  }

  private @Nullable N mergeTrees(@Nullable N lower, @Nullable N higher) {
    if (lower == null || higher == null) {
      return lower == null ? higher : lower;
    }
    return hasHigherPriority(lower, higher)
        ? setChildren(lower, lower.left, mergeTrees(lower.right, higher))
        : setChildren(higher, mergeTrees(lower, higher.left), higher.right);
  }

  private N setChildren(N parent, @Nullable N left, @Nullable N right) {
    parent.left = left;
    parent.right = right;
    parent.maxToKey = selectMaxToKey(selectMaxToKey(parent.range.toKey(), left), right);
    return parent;
  }

  private byte[] selectMaxToKey(byte[] key, @Nullable N tree) {
    return tree == null || Arrays.compareUnsigned(key, tree.maxToKey) >= 0 ? key : tree.maxToKey;
  }

  private boolean precedes(N first, N second) {
    int order = Arrays.compareUnsigned(first.range.fromKey(), second.range.fromKey());
    return order == 0 ? first.sequence < second.sequence : order < 0;
  }

  private boolean hasHigherPriority(N first, N second) {
    return HashCommon.murmurHash3(first.sequence) > HashCommon.murmurHash3(second.sequence);
  }
}
