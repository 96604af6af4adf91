package io.twofold.document.json;

import io.twofold.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** An array. Elements that no path has addressed stay together in runs of text. */
final class ArrayNode implements JsonNode {

  private static final int NOT_COUNTED = -1;

  /** One element, or a {@link Slice} of several that commas separate. */
  private record Run(JsonNode node, int elementCount) {}

  private final List<Run> runs = new ArrayList<>();

  ArrayNode(Slice array) {
    if (array.computeSize() > 2) {
      runs.add(new Run(new Slice(array.text(), array.start() + 1, array.end() - 1), NOT_COUNTED));
    }
  }

  int countElements() {
    countFirstRun();
    return runs.stream().mapToInt(Run::elementCount).sum();
  }

  @Nullable JsonNode getElement(int index) {
    int runIndex = index < 0 ? runs.size() : isolateElement(index);
    return runIndex < runs.size() ? runs.get(runIndex).node : null;
  }

  void replaceElement(int index, JsonNode value) {
    runs.set(isolateElement(index), new Run(value, 1));
  }

  /** Adds a last run, and returns by how many bytes the text grows. */
  int addElements(Slice elements, int elementCount) {
    runs.add(new Run(elements, elementCount));
    return elements.computeSize() + (runs.size() > 1 ? 1 : 0);
  }

  /** Removes a present element, and returns by how many bytes the text shrinks. */
  int removeElement(int index) {
    return runs.remove(isolateElement(index)).node.computeSize() + (runs.isEmpty() ? 0 : 1);
  }

  @Override
  public void replaceChildren(UnaryOperator<JsonNode> replacer) {
    runs.replaceAll(run -> new Run(replacer.apply(run.node), run.elementCount));
  }

  @Override
  public int computeSize() {
    int size = 1 + Math.max(1, runs.size());
    for (Run run : runs) {
      size += run.node.computeSize();
    }
    return size;
  }

  @Override
  public void writeTo(ByteWriter output) {
    int start = output.writeByte('[').size();
    for (Run run : runs) {
      run.node.writeTo(output.size() > start ? output.writeByte(',') : output);
    }
    output.writeByte(']');
  }

  /** Gives an element a run of its own and returns that run's index, or else the number of runs. */
  private int isolateElement(int index) {
    countFirstRun();
    int runIndex = 0;
    int indexInRun = index;
    while (runIndex < runs.size() && indexInRun >= runs.get(runIndex).elementCount) {
      indexInRun -= runs.get(runIndex++).elementCount;
    }
    if (runIndex == runs.size() || runs.get(runIndex).elementCount == 1) {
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
    if (runs.isEmpty() || runs.getFirst().elementCount != NOT_COUNTED) {
      return;
    }
    Slice original = (Slice) runs.removeFirst().node;
    List<Run> counted = new ArrayList<>();
    for (int position = original.start(); position < original.end(); ) {
      int start = position;
      int elementCount = 0;
      for (;
          position < original.end() && position - start < JsonTree.MAX_RUN_BYTES;
          elementCount++) {
        position = JsonScanner.skipValue(original.text(), position) + 1;
      }
      counted.add(new Run(new Slice(original.text(), start, position - 1), elementCount));
    }
    runs.addAll(0, counted);
  }
}
