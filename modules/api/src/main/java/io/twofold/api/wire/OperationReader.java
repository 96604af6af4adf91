package io.twofold.api.wire;

import io.twofold.api.v1.Proto;
import io.twofold.model.Operation;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads each {@code Operation} into the view that last held one of its kind and table or
 * collection, whose {@link NameView}s are then likely to be resolved already.
 */
final class OperationReader {
  private static final int MAX_VIEWS = 32;

  /** A view keeps an object for each column, so larger operations share a view for each kind. */
  private static final int MAX_KEYED_BYTES = 2048;

  private final WireReader reader;
  private final @Nullable KnownFields knownFields;

  /** For each view, a hash of the name above the kind's field number. */
  private final int[] keys = new int[MAX_VIEWS];

  private final @Nullable OperationView[] views = new OperationView[MAX_VIEWS];
  private int nextEvictedIndex;

  /** Reads feed entries, in which earlier releases may have left the fields of other kinds. */
  OperationReader(WireReader reader) {
    this(reader, null);
    reader.isReadingFeed = true;
  }

  OperationReader(WireReader reader, @Nullable KnownFields knownFields) {
    this.knownFields = knownFields;
    this.reader = reader;
  }

  static OperationView createView(Operation operation) {
    return WireReader.decode(
        FeedWire.encodeOperations(List.of(operation)),
        reader -> {
          reader.nextField();
          return new OperationReader(reader, null).read();
        });
  }

  /** Reads the operation whose tag the reader has just read. */
  OperationView read() throws IOException {
    return read(true);
  }

  /** Like {@link #read()}, into a view that no later operation reuses. */
  OperationView readIntoNewView() throws IOException {
    return read(false);
  }

  private OperationView read(boolean reusesView) throws IOException {
    int outerLimit = reader.beginMessage();
    int kind = reader.readKind("Operation");
    if (kind > Proto.Operation.DOCUMENT_SCAN_FIELD_NUMBER) {
      throw reader.createUnknownFieldException("Operation");
    }
    int limit = reader.beginMessage();
    OperationView operation = reusesView ? getView(kind) : createView(kind);
    int fieldMask =
        operation instanceof RowOperationView row
            ? row.read(reader)
            : ((DocumentOperationView) operation).read(reader);
    if (knownFields != null) {
      knownFields.requireFields(kind, fieldMask);
    }
    reader.endKind(limit, "Operation");
    reader.endMessage(outerLimit);
    return operation;
  }

  private OperationView getView(int kind) {
    int nameHash = reader.getRemainingBytes() > MAX_KEYED_BYTES ? 0 : reader.hashNextField();
    int key = nameHash << Byte.SIZE | kind;
    for (int index = 0; index < MAX_VIEWS; index++) {
      OperationView view = views[index];
      if (view != null && keys[index] == key) {
        return view;
      }
    }
    OperationView view = createView(kind);
    keys[nextEvictedIndex] = key;
    views[nextEvictedIndex] = view;
    nextEvictedIndex = (nextEvictedIndex + 1) % MAX_VIEWS;
    return view;
  }

  private OperationView createView(int kind) {
    int documentKind = kind - Proto.Operation.DOCUMENT_GET_FIELD_NUMBER;
    return documentKind < 0
        ? new RowOperationView(RowOperationView.KINDS[kind - Proto.Operation.ROW_GET_FIELD_NUMBER])
        : new DocumentOperationView(reader, DocumentOperationView.KINDS[documentKind]);
  }
}
