package io.twofold.mongodb.bson;

import java.util.function.Consumer;
import org.bson.BsonJavaScriptWithScope;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;

/** Passes each scalar, and each object that may have the form of a wrapper, to {@code action}. */
public record ValueVisitor(Consumer<BsonValue> action) implements BsonSink {
  @Override
  public void writeValue(BsonValue value) {
    if (value instanceof BsonJavaScriptWithScope code) {
      writeValue(code.getScope());
      return;
    }
    if (!value.isArray() && !(value instanceof RawBsonDocument)) {
      action.accept(value);
    }
    tryExpandContainer(value);
  }
}
