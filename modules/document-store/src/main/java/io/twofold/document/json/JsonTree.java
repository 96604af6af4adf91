package io.twofold.document.json;

import static java.util.Objects.requireNonNull;

import io.twofold.document.json.JsonNode.Slice;
import io.twofold.model.ErrorCode;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A mutable body, which may be absent. Only the containers on the paths that are used get parsed;
 * everything else remains a slice of the original text and is copied as such.
 */
public final class JsonTree {
  /** Bounds the text that addressing one element of an array scans, after the first time. */
  public static final int MAX_RUN_BYTES = 16 << 10;

  private static final Slice EMPTY_OBJECT = new Slice(new byte[] {'{', '}'});
  private static final Slice EMPTY_ARRAY = new Slice(new byte[] {'[', ']'});

  /** The memory of a parsed container, and of what a path adds to one. */
  private static final int CONTAINER_BYTES = 384;

  private static final int ENTRY_BYTES = 128;

  /** Holds the nodes of several paths of the maximum depth, however small their text is. */
  private static final int MAX_NODE_ALLOWANCE_BYTES = 256 << 10;

  private @Nullable JsonNode root;
  private int size;

  /** An upper estimate of the memory of the parsed nodes. */
  private long nodeBytes;

  /** The target of the previous edit, if that was an append. */
  private @Nullable ArrayNode appendTarget;

  private String appendPath = "";

  /** Wraps compact text, or null for an absent body. */
  public JsonTree(byte @Nullable [] text) {
    replaceRoot(text == null ? null : new Slice(text));
  }

  /** Returns the size of the compact text, or 0 if the body is absent. */
  public int getSize() {
    return size;
  }

  /** Returns the compact text at {@code path}, or null if there is no value. */
  public byte @Nullable [] read(String path) {
    JsonNode node = path.isEmpty() ? root : findNode(JsonPointers.splitTokens(path));
    if (node == null) {
      return null;
    }
    if (node instanceof Slice(byte[] text, int start, int end) && end - start == text.length) {
      return text;
    }
    return toSlice(node, path.isEmpty() ? size : node.computeSize()).text();
  }

  public boolean isArray(String path) {
    return findNode(JsonPointers.splitTokens(path)) instanceof ArrayNode;
  }

  /** Returns the size of what {@link #read} would return, or 0. */
  public int measure(String path) {
    if (path.isEmpty()) {
      return size;
    }
    JsonNode node = findNode(JsonPointers.splitTokens(path));
    return node == null ? 0 : node.computeSize();
  }

  /**
   * Returns the proper prefixes of {@code path} that lead to an object with one of {@code names}.
   */
  List<String> listAncestorsWithMember(String path, List<String> names) {
    List<String> ancestors = new ArrayList<>();
    Iterator<String> tokens = JsonPointers.splitTokens(path).iterator();
    JsonNode node = findNode(List.of());
    for (int end = path.indexOf('/'); end >= 0 && node != null; end = path.indexOf('/', end + 1)) {
      if (node instanceof ObjectNode object
          && names.stream().anyMatch(name -> object.getMember(name) != null)) {
        ancestors.add(path.substring(0, end));
      }
      node = expandChild(node, tokens.next());
    }
    return ancestors;
  }

  /**
   * Turns parsed nodes back into text once they outweigh it, since those of a path take 200 times
   * its size. Large containers are slow to parse again, so they stay if that frees enough.
   *
   * @param allowanceBytes how much memory the nodes may keep even if the text is smaller
   */
  void compactNodes(long allowanceBytes) {
    if (nodeBytes <= Math.max(size, Math.min(allowanceBytes, MAX_NODE_ALLOWANCE_BYTES))
        || root == null) {
      return;
    }
    appendTarget = null;
    nodeBytes = 0;
    root = compactSmallContainers(root);
    if (nodeBytes > size / 2) {
      replaceRoot(toSlice(root, size));
    }
  }

  private JsonNode compactSmallContainers(JsonNode node) {
    if (node instanceof Slice) {
      return node;
    }
    int nodeSize = node.computeSize();
    if (nodeSize <= MAX_RUN_BYTES) {
      return toSlice(node, nodeSize);
    }
    nodeBytes += CONTAINER_BYTES;
    node.replaceChildren(
        child -> {
          nodeBytes += ENTRY_BYTES;
          return compactSmallContainers(child);
        });
    return node;
  }

  private static Slice toSlice(JsonNode node, int nodeSize) {
    ByteWriter output = new ByteWriter(nodeSize);
    node.writeTo(output);
    return new Slice(output.array());
  }

  /**
   * Parses the containers on {@code path} while they are few, so that a later use scans no text.
   */
  public void expand(String path) {
    if (!path.isEmpty() && nodeBytes <= size / 2) {
      findNode(JsonPointers.splitTokens(path));
    }
  }

  /**
   * Applies an edit, or throws {@link EditException} and leaves the text unchanged: only a node
   * that existed before can be of the wrong type.
   */
  public void apply(Edit edit) {
    // Bounds the nodes of any series of edits. It comes first, since continueAppend may follow.
    compactNodes(MAX_NODE_ALLOWANCE_BYTES);
    nodeBytes += ENTRY_BYTES;
    if (!(edit instanceof Edit.Append)) {
      appendTarget = null;
    }
    switch (edit) {
      case Edit.Replace(byte[] value, _, _) -> replaceRoot(new Slice(value));
      case Edit.Delete _ -> replaceRoot(null);
      case Edit.Assign(String path, byte[] value) -> assign(path, new Slice(value));
      case Edit.Append(String path, byte[] value) -> append(path, new Slice(value));
      case Edit.Unset(String path) -> unset(JsonPointers.splitTokens(path));
    }
  }

  /**
   * Adds the comma-separated elements at the start of {@code text} to the previous edit, an append.
   */
  public void continueAppend(byte[] text, int length, int elementCount) {
    if (appendTarget == null) {
      throw new DecodingException("a repeated append follows no append");
    }
    size += appendTarget.addElements(new Slice(text, 0, length), elementCount);
  }

  private void replaceRoot(@Nullable Slice value) {
    root = value;
    nodeBytes = 0;
    size = value == null ? 0 : value.computeSize();
  }

  private void assign(String path, Slice value) {
    List<String> tokens = JsonPointers.splitTokens(path);
    if (tokens.isEmpty()) {
      replaceRoot(value);
      return;
    }
    String last = tokens.removeLast();
    JsonNode parent = findOrCreateNode(path, tokens, EMPTY_OBJECT);
    JsonNode previous = getChild(parent, last);
    if (previous == null) {
      addChild(path, parent, last, value);
    } else {
      size += value.computeSize() - previous.computeSize();
      replaceChild(parent, last, value);
    }
  }

  private void append(String path, Slice value) {
    if (appendTarget == null || !appendPath.equals(path)) {
      JsonNode target = findOrCreateNode(path, JsonPointers.splitTokens(path), EMPTY_ARRAY);
      if (!(target instanceof ArrayNode array)) {
        throw new EditException(ErrorCode.TYPE_MISMATCH, "path '" + path + "' is not an array");
      }
      appendTarget = array;
      appendPath = path;
    }
    size += appendTarget.addElements(value, 1);
  }

  private void unset(List<String> tokens) {
    String last = tokens.removeLast();
    JsonNode parent = findNode(tokens);
    if (parent instanceof ObjectNode object) {
      size -= object.removeMember(last);
    } else if (parent instanceof ArrayNode array && getChild(array, last) != null) {
      size -= array.removeElement(JsonPointers.parseIndex(last));
    }
  }

  private @Nullable JsonNode findNode(List<String> tokens) {
    nodeBytes += ENTRY_BYTES;
    root = root == null ? null : expandNode(root);
    JsonNode node = root;
    for (int i = 0; i < tokens.size() && node != null; i++) {
      node = expandChild(node, tokens.get(i));
    }
    return node;
  }

  /** Returns the node at {@code tokens}, which is created as {@code initialValue} if missing. */
  private JsonNode findOrCreateNode(String path, List<String> tokens, Slice initialValue) {
    if (root == null) {
      replaceRoot(tokens.isEmpty() ? initialValue : EMPTY_OBJECT);
    }
    JsonNode node = expandNode(requireNonNull(root));
    root = node;
    for (int i = 0; i < tokens.size(); i++) {
      JsonNode child = expandChild(node, tokens.get(i));
      if (child == null) {
        child = expandNode(i == tokens.size() - 1 ? initialValue : EMPTY_OBJECT);
        addChild(path, node, tokens.get(i), child);
      }
      node = child;
    }
    return node;
  }

  private void addChild(String path, JsonNode parent, String token, JsonNode child) {
    if (parent instanceof ObjectNode object) {
      size += object.addMember(token, child);
    } else if (!(parent instanceof ArrayNode array)) {
      throw new EditException(
          ErrorCode.TYPE_MISMATCH, "path '%s' applies '%s' to a scalar".formatted(path, token));
    } else if (JsonPointers.parseIndex(token) == JsonPointers.NOT_AN_INDEX) {
      throw new EditException(
          ErrorCode.TYPE_MISMATCH,
          "path '%s' applies '%s', which is not an index, to an array".formatted(path, token));
    } else {
      throw new EditException(
          ErrorCode.NOT_FOUND,
          "path '%s' applies index %s to an array of length %d"
              .formatted(path, token, array.countElements()));
    }
  }

  private JsonNode expandNode(JsonNode node) {
    JsonNode expanded = node.expand();
    nodeBytes += node instanceof Slice && !(expanded instanceof Slice) ? CONTAINER_BYTES : 0;
    return expanded;
  }

  private @Nullable JsonNode expandChild(JsonNode parent, String token) {
    JsonNode child = getChild(parent, token);
    if (child instanceof Slice) {
      child = expandNode(child);
      replaceChild(parent, token, child);
    }
    return child;
  }

  private static @Nullable JsonNode getChild(JsonNode parent, String token) {
    return switch (parent) {
      case ObjectNode object -> object.getMember(token);
      case ArrayNode array -> array.getElement(JsonPointers.parseIndex(token));
      case Slice _ -> null;
    };
  }

  private static void replaceChild(JsonNode parent, String token, JsonNode child) {
    if (parent instanceof ObjectNode object) {
      object.replaceMember(token, child);
    } else {
      ((ArrayNode) parent).replaceElement(JsonPointers.parseIndex(token), child);
    }
  }
}
