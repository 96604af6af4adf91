package io.twofold.mongodb.migration;

import io.twofold.mongodb.bson.BinaryBsonSource;
import io.twofold.mongodb.bson.BsonSink;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import org.bson.BsonArray;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Release 0.2.0 pushed an append below a top-level array to a new field beside {@code
 * _twofold_value}, named by the index. Adds such elements to the body that it passes on.
 */
public final class MisplacedAppendMerger implements BsonSink {
  /** An open object or array of the body, and what was pushed to it or below it. */
  private static final class Container {
    private final boolean isArray;
    private final @Nullable BsonValue pushed;
    private final Map<String, BsonValue> pushedByToken;
    private int nextIndex;

    Container(boolean isArray, @Nullable BsonValue pushed) {
      this.isArray = isArray;
      this.pushed = pushed;
      this.pushedByToken =
          pushed instanceof RawBsonDocument object
              ? BinaryBsonSource.readMembers(object)
              : Map.of();
    }
  }

  private final RawBsonDocument record;
  private final BsonSink target;
  private final Deque<Container> containers = new ArrayDeque<>();
  private String name = "";

  public MisplacedAppendMerger(RawBsonDocument record, BsonSink target) {
    this.record = record;
    this.target = target;
  }

  @Override
  public void writeValue(BsonValue value) {
    advanceToValue();
    target.writeValue(value);
  }

  @Override
  public void startObject() {
    containers.push(new Container(false, containers.isEmpty() ? null : advanceToValue()));
    target.startObject();
  }

  @Override
  public void writeName(String name) {
    this.name = name;
    target.writeName(name);
  }

  @Override
  public void endObject() {
    containers.pop();
    target.endObject();
  }

  @Override
  public void startArray() {
    containers.push(new Container(true, advanceToValue()));
    target.startArray();
  }

  @Override
  public void endArray() {
    if (containers.pop().pushed instanceof BsonArray elements) {
      elements.forEach(target::writeValue);
    }
    target.endArray();
  }

  /** Returns what was pushed to the body's next value or below it, or null. */
  private @Nullable BsonValue advanceToValue() {
    Container parent = containers.peek();
    return parent == null
        ? record
        : parent.pushedByToken.get(parent.isArray ? Integer.toString(parent.nextIndex++) : name);
  }
}
