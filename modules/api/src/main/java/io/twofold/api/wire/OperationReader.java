package io.twofold.api.wire;

import io.twofold.api.v1.Proto;
import io.twofold.model.Operation;
import java.io.IOException;
import java.util.List;

/** Reads each {@code Operation} into the same two views. */
final class OperationReader {
  private final RowOperationView row = new RowOperationView();
  private final DocumentOperationView document = new DocumentOperationView();

  static OperationView createView(Operation operation) {
    return WireReader.decode(
        FeedWire.encodeOperations(List.of(operation)),
        reader -> {
          reader.nextField();
          return new OperationReader().read(reader);
        });
  }

  /** Reads the operation whose tag {@code reader} has just read. */
  OperationView read(WireReader reader) throws IOException {
    int outerLimit = reader.beginMessage();
    int kind = reader.readKind("Operation");
    if (kind > Proto.Operation.DOCUMENT_SCAN_FIELD_NUMBER) {
      throw reader.createUnknownFieldException("Operation");
    }
    int limit = reader.beginMessage();
    int documentKind = kind - Proto.Operation.DOCUMENT_GET_FIELD_NUMBER;
    OperationView operation =
        documentKind < 0
            ? row.read(reader, RowOperationView.KINDS[kind - Proto.Operation.ROW_GET_FIELD_NUMBER])
            : document.read(reader, DocumentOperationView.KINDS[documentKind]);
    reader.endKind(limit, "Operation");
    reader.endMessage(outerLimit);
    return operation;
  }
}
