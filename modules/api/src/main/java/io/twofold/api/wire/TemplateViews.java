package io.twofold.api.wire;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The parsed operations of the templates that one {@link RequestView} has read. A request only
 * loads its arguments into them, so its names are neither parsed nor resolved again.
 */
final class TemplateViews {
  /** Bounds the cached templates. Their views take about 20 times as much. */
  private static final int MAX_TEMPLATE_BYTES = 192 << 10;

  /** What an operation counts beyond its bytes, for the fixed part of its view. */
  private static final int BYTES_PER_OPERATION = 32;

  private static final class ParsedOperation {
    final OperationView view;
    final Placeholder[] placeholders;

    ParsedOperation(OperationView view, List<Placeholder> placeholders) {
      this.view = view;
      this.placeholders = placeholders.toArray(Placeholder[]::new);
    }
  }

  private final WireReader reader;
  private final OperationReader operationReader;
  private final Map<RequestTemplate, @Nullable ParsedOperation[]> operationsByTemplate =
      new HashMap<>();
  private int byteCount;

  private @Nullable RequestTemplate selected;
  private @Nullable ParsedOperation[] selectedOperations = {};

  TemplateViews(WireReader reader, OperationReader operationReader) {
    this.reader = reader;
    this.operationReader = operationReader;
  }

  /** Returns an operation of {@code template} with the {@code Arguments} at {@code start}. */
  @SuppressWarnings("ReferenceEquality") // The requests of one batch share the instance.
  OperationView readOperation(RequestTemplate template, int index, int start) throws IOException {
    if (template != selected) {
      select(template);
    }
    ParsedOperation operation = selectedOperations[index];
    if (operation == null) {
      operation = parseOperation(template, index);
      selectedOperations[index] = operation;
    }
    reader.seek(start);
    reader.nextField();
    int limit = reader.beginMessage();
    for (Placeholder placeholder : operation.placeholders) {
      if (reader.nextField() != RequestTemplate.ARGUMENT) {
        throw createCountError(operation);
      }
      placeholder.readArgument(reader);
    }
    if (reader.getRemainingBytes() > 0) {
      throw createCountError(operation);
    }
    reader.endMessage(limit);
    return operation.view;
  }

  private void select(RequestTemplate template) {
    @Nullable ParsedOperation[] operations = operationsByTemplate.get(template);
    if (operations == null) {
      if (byteCount > MAX_TEMPLATE_BYTES) {
        operationsByTemplate.clear();
        byteCount = 0;
      }
      byteCount += template.getByteCount() + BYTES_PER_OPERATION * template.getOperationCount();
      operations = new ParsedOperation[template.getOperationCount()];
      operationsByTemplate.put(template, operations);
    }
    selected = template;
    selectedOperations = operations;
  }

  /** The views read through the request's reader, which therefore visits the template. */
  private ParsedOperation parseOperation(RequestTemplate template, int index) throws IOException {
    byte[] request = reader.getBytes();
    List<Placeholder> placeholders = new ArrayList<>();
    reader.placeholders = placeholders;
    try {
      template.openOperation(reader, index);
      OperationView view = operationReader.readIntoNewView();
      if (view.isScan()) {
        throw WireReader.malformed("a template cannot have a scan");
      }
      return new ParsedOperation(view, placeholders);
    } finally {
      reader.placeholders = null;
      reader.wrap(request, 0, request.length);
    }
  }

  private static RuntimeException createCountError(ParsedOperation operation) {
    return WireReader.malformed(
        "the template expects " + operation.placeholders.length + " values in Arguments");
  }
}
