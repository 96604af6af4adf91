package io.twofold.document.json;

import static java.util.Objects.requireNonNull;

import io.twofold.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An array. Elements that no path has addressed stay together in runs of text. Runs are grouped in
 * blocks, so that an edit does not pass the run of every earlier one.
 */
final class ArrayNode implements JsonNode {
  private static final int MAX_BLOCK_RUN_COUNT = 512;

  /** One element, or a {@link Slice} of several that commas separate. */
  private record Run(JsonNode node, int elementCount) {}

  /** Has at least one run. */
  private static final class Block {
    final List<Run> runs = new ArrayList<>(1);
    int elementCount;

    void addRun(Run run) {
      runs.add(run);
      elementCount += run.elementCount;
    }
  }

  /** The run of one element. */
  private record Position(Block block, int runIndex) {}

  private final List<Block> blocks = new ArrayList<>(1);

  /** The original elements, which precede the blocks until they are counted. */
  private @Nullable Slice uncounted;

  ArrayNode(Slice array) {
    if (array.computeSize() > 2) {
      uncounted = new Slice(array.text(), array.start() + 1, array.end() - 1);
    }
  }

  int countElements() {
    countFirstRun();
    return blocks.stream().mapToInt(block -> block.elementCount).sum();
  }

  @Nullable JsonNode getElement(int index) {
    Position position = index < 0 ? null : isolateElement(index);
    return position == null ? null : position.block.runs.get(position.runIndex).node;
  }

  void replaceElement(int index, JsonNode value) {
    Position position = requireNonNull(isolateElement(index));
    position.block.runs.set(position.runIndex, new Run(value, 1));
  }

  /** Adds a last run, and returns by how many bytes the text grows. */
  int addElements(Slice elements, int elementCount) {
    int separatorSize = isEmpty() ? 0 : 1;
    appendRun(blocks, new Run(elements, elementCount));
    return elements.computeSize() + separatorSize;
  }

  private static void appendRun(List<Block> blocks, Run run) {
    if (blocks.isEmpty() || blocks.getLast().runs.size() >= MAX_BLOCK_RUN_COUNT) {
      blocks.add(new Block());
    }
    blocks.getLast().addRun(run);
  }

  /** Removes a present element, and returns by how many bytes the text shrinks. */
  int removeElement(int index) {
    Position position = requireNonNull(isolateElement(index));
    int size = position.block.runs.remove(position.runIndex).node.computeSize();
    if (--position.block.elementCount == 0) {
      blocks.remove(position.block);
    }
    return size + (isEmpty() ? 0 : 1);
  }

  private boolean isEmpty() {
    return uncounted == null && blocks.isEmpty();
  }

  @Override
  public void replaceChildren(UnaryOperator<JsonNode> replacer) {
    for (Block block : blocks) {
      block.runs.replaceAll(run -> new Run(replacer.apply(run.node), run.elementCount));
    }
  }

  @Override
  public int computeSize() {
    int size = isEmpty() ? 2 : 1 + (uncounted == null ? 0 : uncounted.computeSize() + 1);
    for (Block block : blocks) {
      for (Run run : block.runs) {
        size += run.node.computeSize() + 1;
      }
    }
    return size;
  }

  @Override
  public void writeTo(ByteWriter output) {
    int start = output.writeByte('[').size();
    if (uncounted != null) {
      uncounted.writeTo(output);
    }
    for (Block block : blocks) {
      for (Run run : block.runs) {
        run.node.writeTo(output.size() > start ? output.writeByte(',') : output);
      }
    }
    output.writeByte(']');
  }

  /** Gives an element a run of its own, or returns null if {@code index} is past the end. */
  private @Nullable Position isolateElement(int index) {
    countFirstRun();
    int indexInBlock = index;
    for (int blockIndex = 0; blockIndex < blocks.size(); blockIndex++) {
      Block block = blocks.get(blockIndex);
      if (indexInBlock < block.elementCount && block.runs.size() > MAX_BLOCK_RUN_COUNT) {
        blocks.add(blockIndex + 1, splitBlock(block));
      }
      if (indexInBlock < block.elementCount) {
        return new Position(block, isolateRun(block.runs, indexInBlock));
      }
      indexInBlock -= block.elementCount;
    }
    return null;
  }

  /** Moves the second half of the runs to the result. */
  private static Block splitBlock(Block block) {
    List<Run> moved = block.runs.subList(block.runs.size() / 2, block.runs.size());
    Block next = new Block();
    moved.forEach(next::addRun);
    moved.clear();
    block.elementCount -= next.elementCount;
    return next;
  }

  /** Gives a present element of {@code runs} a run of its own, and returns that run's index. */
  private static int isolateRun(List<Run> runs, int index) {
    int runIndex = 0;
    int indexInRun = index;
    while (indexInRun >= runs.get(runIndex).elementCount) {
      indexInRun -= runs.get(runIndex++).elementCount;
    }
    if (runs.get(runIndex).elementCount == 1) {
      return runIndex;
    }
    Slice slice = (Slice) runs.get(runIndex).node;
    int laterCount = runs.get(runIndex).elementCount - indexInRun - 1;
    int start = JsonScanner.skipElements(slice.text(), slice.start(), indexInRun);
    int end = laterCount == 0 ? slice.end() : JsonScanner.skipValue(slice.text(), start);
    runs.set(runIndex, new Run(new Slice(slice.text(), start, end), 1));
    if (laterCount > 0) {
      runs.add(runIndex + 1, new Run(new Slice(slice.text(), end + 1, slice.end()), laterCount));
    }
    if (indexInRun > 0) {
      runs.add(runIndex++, new Run(new Slice(slice.text(), slice.start(), start - 1), indexInRun));
    }
    return runIndex;
  }

  /** Splits the original elements into counted runs. Appends alone never need that. */
  private void countFirstRun() {
    Slice original = uncounted;
    if (original == null) {
      return;
    }
    uncounted = null;
    List<Block> counted = new ArrayList<>();
    for (int position = original.start(); position < original.end(); ) {
      int start = position;
      int elementCount = 0;
      for (;
          position < original.end() && position - start < JsonTree.MAX_RUN_BYTES;
          elementCount++) {
        position = JsonScanner.skipValue(original.text(), position) + 1;
      }
      appendRun(counted, new Run(new Slice(original.text(), start, position - 1), elementCount));
    }
    blocks.addAll(0, counted);
  }
}
