package io.twofold.mongodb.bson;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/** Builds the tree of one value, which takes ten or more times its encoded size. */
final class BsonTreeBuilder implements BsonSink {
  private final Deque<BsonValue> containers = new ArrayDeque<>(2);
  private String name = "";

  private BsonTreeBuilder() {}

  static BsonValue buildTree(Consumer<BsonSink> producer) {
    BsonArray root = new BsonArray(1);
    BsonTreeBuilder builder = new BsonTreeBuilder();
    builder.containers.push(root);
    producer.accept(builder);
    return root.getFirst();
  }

  @Override
  public void writeValue(BsonValue value) {
    if (containers.getFirst() instanceof BsonArray array) {
      array.add(value);
    } else {
      containers.getFirst().asDocument().put(name, value);
    }
  }

  @Override
  public void startObject() {
    startContainer(new BsonDocument());
  }

  @Override
  public void writeName(String name) {
    this.name = name;
  }

  @Override
  public void endObject() {
    containers.pop();
  }

  @Override
  public void startArray() {
    startContainer(new BsonArray());
  }

  @Override
  public void endArray() {
    containers.pop();
  }

  private void startContainer(BsonValue container) {
    writeValue(container);
    containers.push(container);
  }
}
