package io.twofold.bench.varied;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.twofold.client.Operations;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.Value;
import java.io.UncheckedIOException;
import java.util.Map;

/** A collection. A document's counter is its {@code base} plus the sum of its {@code deltas}. */
final class CounterCollection extends CounterStore {
  private static final ObjectMapper JSON = new ObjectMapper();

  CounterCollection(String name, int keyCount) {
    super(name, keyCount);
  }

  @Override
  SchemaChange createDefinition() {
    return new SchemaChange.CreateCollection(name);
  }

  @Override
  Operation createInitialWrite(int key) {
    return Operations.putDocument(name, encodeKey(key), "{\"base\":0,\"note\":\"\",\"deltas\":[]}");
  }

  @Override
  Operation createOperation(Access access, int key, int delta) {
    String text = encodeKey(key);
    return switch (access) {
      case GET -> Operations.getDocument(name, text, "");
      case CHECK -> new Operation.DocumentCheck(name, text, "/note", true, null, null);
      case ADD -> Operations.appendToDocument(name, text, "/deltas", Integer.toString(delta));
      case COMPUTE ->
          Operations.setInDocumentByExpression(
              name, text, "/base", "document.base + delta", Map.of("delta", Value.of(delta)), null);
      case SET -> Operations.setInDocument(name, text, "/note", "\"revision " + delta + "\"");
    };
  }

  @Override
  long decodeCounter(Result result) {
    if (!(result instanceof Result.Document document)) {
      return -1;
    }
    try {
      JsonNode root = JSON.readTree(document.json());
      long counter = root.path("base").asLong();
      for (JsonNode delta : root.path("deltas")) {
        counter += delta.asLong();
      }
      return counter;
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String encodeKey(int key) {
    return "record/" + key;
  }
}
