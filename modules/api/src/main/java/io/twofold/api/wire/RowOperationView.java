package io.twofold.api.wire;

import io.twofold.model.Catalog;
import io.twofold.model.Operation;
import io.twofold.model.StoreName;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A row operation. The fields that its kind does not have mean nothing. */
public final class RowOperationView implements OperationView {
  /** In the order of the fields of {@code Operation}. */
  public enum Kind {
    GET,
    SCAN,
    INSERT,
    PUT,
    UPDATE,
    ADD,
    DELETE,
    CHECK
  }

  static final Kind[] KINDS = Kind.values();

  private final ColumnsView key = new ColumnsView();
  private final ColumnsView values = new ColumnsView();
  private final ColumnsView lowerBound = new ColumnsView();
  private final ColumnsView upperBound = new ColumnsView();
  private final Kind kind;
  private final NameView table = new NameView();
  private boolean forUpdate;
  private @Nullable Boolean exists;
  private int limit;
  private @Nullable String cursor;
  private boolean reverse;
  private @Nullable RowFilterView filter;
  private boolean create;
  private final ExpressionFields expressions = new ExpressionFields();
  private final NameView index = new NameView();
  private boolean hasIndex;

  RowOperationView(Kind kind) {
    this.kind = kind;
  }

  /** Returns a view that nothing reuses. */
  public static RowOperationView of(Operation.RowOperation operation) {
    return (RowOperationView) OperationReader.createView(operation);
  }

  public Kind kind() {
    return kind;
  }

  public NameView table() {
    return table;
  }

  public ColumnsView key() {
    return key;
  }

  /** Returns the values of a write or check, or the deltas of an add. */
  public ColumnsView values() {
    return values;
  }

  public ColumnsView lowerBound() {
    return lowerBound;
  }

  public ColumnsView upperBound() {
    return upperBound;
  }

  public boolean forUpdate() {
    return forUpdate;
  }

  public @Nullable Boolean exists() {
    return exists;
  }

  public int limit() {
    return limit;
  }

  public @Nullable String cursor() {
    return cursor;
  }

  public boolean reverse() {
    return reverse;
  }

  public @Nullable RowFilterView filter() {
    return filter;
  }

  public boolean create() {
    return create;
  }

  @Override
  public ExpressionFields expressions() {
    return expressions;
  }

  @Override
  public boolean hasRules() {
    return kind == Kind.ADD
        ? create || !lowerBound.isEmpty() || !upperBound.isEmpty()
        : expressions.isPresent();
  }

  @Override
  public boolean isComputed() {
    return create || !expressions.columnExpressions().isEmpty();
  }

  public @Nullable String index() {
    return hasIndex ? index.toString() : null;
  }

  @Override
  public boolean isWrite() {
    return kind != Kind.GET && kind != Kind.SCAN && kind != Kind.CHECK;
  }

  @Override
  public boolean isScan() {
    return kind == Kind.SCAN;
  }

  @Override
  public StoreName getStoreName() {
    return StoreName.ofTable(table.toString());
  }

  @Override
  public int getStoreId(Catalog catalog) {
    return catalog.getTable(table.toString()).id();
  }

  @Override
  public Operation toOperation() {
    if (kind == Kind.ADD && hasRules()) {
      return new Operation.RowBoundedAdd(
          table.toString(),
          key.toMap(),
          values.toMap(),
          create,
          lowerBound.toMap(),
          upperBound.toMap());
    }
    return hasRules()
        ? new Operation.RowExpressionUpdate(
            table.toString(),
            key.toMap(),
            values.toMap(),
            expressions.columnExpressions(),
            expressions.parameters(),
            expressions.condition())
        : toPlainOperation();
  }

  @Override
  public Operation.RowOperation toPlainOperation() {
    String name = table.toString();
    return switch (kind) {
      case GET -> new Operation.RowGet(name, key.toMap(), forUpdate);
      case SCAN ->
          new Operation.RowScan(
              name,
              key.toMap(),
              lowerBound.toMap(),
              upperBound.toMap(),
              limit,
              cursor,
              reverse,
              filter == null ? null : filter.toFilter(),
              index());
      case INSERT -> new Operation.RowInsert(name, key.toMap(), values.toMap());
      case PUT -> new Operation.RowPut(name, key.toMap(), values.toMap());
      case UPDATE -> new Operation.RowUpdate(name, key.toMap(), values.toMap());
      case ADD -> new Operation.RowAdd(name, key.toMap(), values.toMap());
      case DELETE -> new Operation.RowDelete(name, key.toMap());
      case CHECK ->
          new Operation.RowCheck(
              name, key.toMap(), exists, values.toMap(), lowerBound.toMap(), upperBound.toMap());
    };
  }

  boolean isChangedByConversion() {
    return key.isChangedByConversion() || values.isChangedByConversion();
  }

  /** Returns a bit for the number of each field that was present. */
  int read(WireReader reader) throws IOException {
    boolean hasTable = false;
    key.clear();
    values.clear();
    lowerBound.clear();
    upperBound.clear();
    forUpdate = false;
    exists = null;
    limit = 0;
    cursor = null;
    reverse = false;
    filter = null;
    create = false;
    expressions.clear();
    hasIndex = false;
    int fieldMask = 0;
    for (int field; (field = reader.nextField()) != 0; ) {
      fieldMask |= 1 << field;
      switch (field) {
        case RowOperationWire.TABLE -> {
          table.read(reader);
          hasTable = true;
        }
        case RowOperationWire.KEY -> key.readField(reader);
        case RowOperationWire.VALUES -> values.readField(reader);
        case RowOperationWire.FOR_UPDATE -> forUpdate = reader.readBoolean();
        case RowOperationWire.EXISTS -> exists = reader.readBoolean();
        case RowOperationWire.LOWER_BOUND -> lowerBound.readField(reader);
        case RowOperationWire.UPPER_BOUND -> upperBound.readField(reader);
        case RowOperationWire.LIMIT -> limit = reader.readInt();
        case RowOperationWire.CURSOR -> cursor = reader.readToken();
        case RowOperationWire.REVERSE -> reverse = reader.readBoolean();
        case RowOperationWire.INDEX -> {
          index.read(reader);
          hasIndex = true;
        }
        case RowOperationWire.FILTER ->
            filter = (filter == null ? new RowFilterView() : filter).read(reader);
        case RowOperationWire.CREATE -> create = reader.readBoolean();
        default -> expressions.readField(reader, field, "the row operation");
      }
    }
    if (expressions.isPresent() && kind != Kind.UPDATE) {
      throw WireReader.malformed(
          "of the row operations, only row.update takes condition and expressions");
    }
    table.clearUnless(hasTable);
    return fieldMask;
  }
}
