package io.twofold.document.json;

import io.twofold.runtime.ByteWriter;
import java.util.function.UnaryOperator;

/** A value of a {@link JsonTree}: a slice of text, or a container that a path has entered. */
sealed interface JsonNode permits JsonNode.Slice, ObjectNode, ArrayNode {
  /** Returns the size of the compact text, in time linear in the number of nodes. */
  int computeSize();

  void writeTo(ByteWriter output);

  /** Returns an equal node that is a {@link Slice} only if it is a scalar. */
  default JsonNode expand() {
    return this;
  }

  /** Replaces each parsed child with an equal node. */
  default void replaceChildren(UnaryOperator<JsonNode> replacer) {}

  /** Compact text that has not been parsed. */
  record Slice(byte[] text, int start, int end) implements JsonNode {
    Slice(byte[] text) {
      this(text, 0, text.length);
    }

    @Override
    public int computeSize() {
      return end - start;
    }

    @Override
    public void writeTo(ByteWriter output) {
      output.writeRaw(text, start, end - start);
    }

    @Override
    public JsonNode expand() {
      return switch (text[start]) {
        case '{' -> new ObjectNode(this);
        case '[' -> new ArrayNode(this);
        default -> this;
      };
    }
  }
}
