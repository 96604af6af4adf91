package io.twofold.rowstore;

import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.TransactionError;
import io.twofold.model.Value;
import io.twofold.rowstore.format.IndexKeys;
import io.twofold.rowstore.format.IndexLayout;
import io.twofold.rowstore.format.KeyCodec;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.rowstore.format.TableLayouts;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteWriter;
import io.twofold.transaction.Probe;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Lists the probes that the final state of one attempt's writes on a shard needs (R161). */
final class ProbeLister {
  /** The command that a shard answers with its {@link Probe.Report}. */
  static final byte[] COMMAND =
      new ByteWriter().writeEnum(RowCommand.Type.LIST_PROBES).writeBytes(new byte[0]).toByteArray();

  private final RowBranch branch;
  private final Catalog catalog;
  private final TableLayouts layouts;
  private final List<Probe> probes = new ArrayList<>();
  private final Set<ByteKey> listedCommands = new HashSet<>();
  private @Nullable Probe orderingLock;
  private @Nullable String refusal;

  /** The command that last set an entry of an enforced index, or deleted a referenced row. */
  record Origin(int requestNumber, int operationIndex) {}

  ProbeLister(RowBranch branch, Catalog catalog, TableLayouts layouts) {
    this.branch = branch;
    this.catalog = catalog;
    this.layouts = layouts;
  }

  /** Returns the report, or null if it has refused the attempt. */
  byte @Nullable [] encodeReport() {
    for (Map.Entry<RowHold, Origin> write : branch.takeUncheckedWrites().entrySet()) {
      byte[] key = write.getKey().getRow().getKey();
      byte[] afterImage = write.getKey().afterImage;
      boolean isDeleted = afterImage != null && afterImage.length == 0;
      TableLayout layout = layouts.findLayout(catalog, key);
      Origin origin = write.getValue();
      int operationIndex =
          origin.requestNumber == branch.getRequestNumber()
              ? origin.operationIndex
              : TransactionError.NO_OPERATION;
      if (layout != null && IndexKeys.isIndexKey(key) && !isDeleted) {
        addEntryProbes(layout, key, operationIndex);
      } else if (layout != null && !IndexKeys.isIndexKey(key) && isDeleted) {
        addChildProbes(layout, key, operationIndex);
      }
    }
    if (refusal != null) {
      branch.refuse(new TransactionError(ErrorCode.UNAVAILABLE, refusal));
      return null;
    }
    return Probe.encodeReport(catalog.version(), probes, orderingLock);
  }

  private void addEntryProbes(TableLayout layout, byte[] entryKey, int operationIndex) {
    IndexLayout index = layout.getIndexes().findIndex(entryKey);
    if (index == null) {
      return;
    }
    List<Value> values = index.decodeValues(entryKey);
    if (values.contains(Value.NULL)) {
      return;
    }
    if (index.getDefinition().isUnique()) {
      byte[] valueKey = Arrays.copyOf(entryKey, IndexKeys.getValueKeyLength(entryKey));
      addProbe(
          operationIndex,
          index.findRoutingKey(values),
          ProbeExecution.encodeValueProbe(valueKey, IndexKeys.toRowKey(entryKey)));
      if (orderingLock == null) {
        orderingLock =
            new Probe(operationIndex, valueKey, ProbeExecution.encodeOrderingLock(valueKey));
      }
    }
    String parentName = index.getDefinition().parentTable();
    if (parentName == null) {
      return;
    }
    Catalog.Table parentTable = catalog.tables().get(parentName);
    if (parentTable == null || !parentTable.indexes().childTables().contains(layout.getName())) {
      refusal = "%s references table %s, which is detached".formatted(index.describe(), parentName);
      return;
    }
    TableLayout parent = layouts.getLayout(catalog, parentName);
    addProbe(
        operationIndex,
        KeyCodec.encodeValues(values.subList(0, parent.getPartitionColumnCount())),
        ProbeExecution.encodeParentProbe(
            new ByteWriter()
                .writeRaw(parent.getPrefix().bytes())
                .writeRaw(KeyCodec.encodeValues(values))
                .toByteArray(),
            index));
  }

  private void addChildProbes(TableLayout parent, byte[] rowKey, int operationIndex) {
    List<Value> values = parent.decodeKey(rowKey);
    for (String childName : parent.getIndexes().getChildTables()) {
      if (!catalog.tables().containsKey(childName)) {
        refusal =
            "table %s is referenced by table %s, which is detached"
                .formatted(parent.getName(), childName);
        continue;
      }
      for (IndexLayout index : layouts.getLayout(catalog, childName).getIndexes().getAll()) {
        byte[] valueKey =
            index.isEnforced() && parent.getName().equals(index.getDefinition().parentTable())
                ? index.encodeValueKey(values)
                : null;
        // No row has values beyond the limit.
        if (valueKey != null && IndexKeys.fitsLimit(valueKey)) {
          addProbe(
              operationIndex,
              index.findRoutingKey(values),
              ProbeExecution.encodeValueProbe(valueKey, null));
        }
      }
    }
  }

  private void addProbe(int operationIndex, byte @Nullable [] routingKey, byte[] command) {
    if (listedCommands.add(new ByteKey(command))) {
      probes.add(new Probe(operationIndex, routingKey, command));
    }
  }
}
