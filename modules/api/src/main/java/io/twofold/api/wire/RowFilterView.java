package io.twofold.api.wire;

import io.twofold.model.Operation;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A view of the filter of a row scan, whose fields are numbered like a check's. */
public final class RowFilterView {
  private final ColumnsView values = new ColumnsView();
  private final ColumnsView min = new ColumnsView();
  private final ColumnsView max = new ColumnsView();
  private @Nullable Boolean exists;

  RowFilterView() {}

  static void write(WireWriter writer, Operation.RowFilter filter) {
    int start = writer.beginMessage(RowOperationWire.FILTER);
    ValueWire.writeColumns(writer, RowOperationWire.VALUES, filter.values());
    writer.writeOptionalBoolean(RowOperationWire.EXISTS, filter.exists());
    ValueWire.writeColumns(writer, RowOperationWire.LOWER_BOUND, filter.min());
    ValueWire.writeColumns(writer, RowOperationWire.UPPER_BOUND, filter.max());
    writer.endMessage(start);
  }

  public @Nullable Boolean exists() {
    return exists;
  }

  public ColumnsView values() {
    return values;
  }

  public ColumnsView min() {
    return min;
  }

  public ColumnsView max() {
    return max;
  }

  Operation.RowFilter toFilter() {
    return new Operation.RowFilter(exists, values.toMap(), min.toMap(), max.toMap());
  }

  /** Reads the message whose tag the reader has just read. */
  RowFilterView read(WireReader reader) throws IOException {
    int outerLimit = reader.beginMessage();
    for (int field; (field = reader.nextField()) != 0; ) {
      switch (field) {
        case RowOperationWire.VALUES -> values.readField(reader);
        case RowOperationWire.EXISTS -> exists = reader.readBoolean();
        case RowOperationWire.LOWER_BOUND -> min.readField(reader);
        case RowOperationWire.UPPER_BOUND -> max.readField(reader);
        default -> throw reader.createUnknownFieldException("RowFilter");
      }
    }
    reader.endMessage(outerLimit);
    return this;
  }
}
