package io.twofold.rowstore;

import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.TransactionError;
import io.twofold.model.Value;
import io.twofold.rowstore.format.IndexKeys;
import io.twofold.rowstore.format.IndexLayout;
import io.twofold.rowstore.format.KeyCodec;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.rowstore.format.TableLayouts;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.EventLoop;
import io.twofold.transaction.ExecutionBudget;
import io.twofold.transaction.Probe;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Lists the probes that the final state of one attempt's writes on a shard needs (R161). */
final class ProbeLister {
  /** The command that a shard answers with the report of its {@link Probe}s. */
  static final byte[] COMMAND =
      new ByteWriter().writeEnum(RowCommand.Type.LIST_PROBES).writeBytes(new byte[0]).toByteArray();

  /** The report's buffer doubles, and is copied at the end. */
  private static final int MEMORY_FACTOR = 3;

  /** What a probe costs beyond its bytes: in the loop's time, or as an element of a set. */
  private static final int BYTES_PER_PROBE = 128;

  private final RowBranch branch;
  private final Catalog catalog;
  private final TableLayouts layouts;
  private final EventLoop loop;
  private final Iterator<Map.Entry<RowHold, Origin>> writes;
  private final ExecutionBudget budget = new ExecutionBudget();
  private final Probe.ReportWriter report = new Probe.ReportWriter();

  /** Many rows may have one parent. All other probes are distinct. */
  private final Set<ByteKey> parentProbes = new HashSet<>();

  private long parentProbeBytes;
  private long reservedBytes;
  private @Nullable Probe orderingLock;
  private @Nullable String refusal;

  /** The command that last set an entry of an enforced index, or deleted a referenced row. */
  record Origin(int requestNumber, int operationIndex) {}

  ProbeLister(RowBranch branch, Catalog catalog, TableLayouts layouts, EventLoop loop) {
    this.loop = loop;
    this.writes = branch.takeUncheckedWrites().entrySet().iterator();
    this.branch = branch;
    this.catalog = catalog;
    this.layouts = layouts;
  }

  /** Returns the report, or null if it has refused the attempt or will continue later. */
  byte @Nullable [] encodeReport() throws Rejection {
    branch.runningLister = null;
    while (writes.hasNext()) {
      if (budget.deferIfExhausted(loop, branch)) {
        branch.runningLister = this;
        return null;
      }
      Map.Entry<RowHold, Origin> write = writes.next();
      addWriteProbes(write.getKey(), write.getValue());
      if (refusal != null) {
        branch.refuse(new TransactionError(ErrorCode.UNAVAILABLE, refusal));
        return null;
      }
      if (!reserveMemory()) {
        return null;
      }
    }
    branch.releaseData(reservedBytes);
    return report.encodeReport(catalog.version(), orderingLock);
  }

  /** Returns false if that has ended the request. A small report needs no reservation (R31). */
  private boolean reserveMemory() throws Rejection {
    if (report.getByteCount() > Limits.MAX_RESULT_BYTES) {
      throw new Rejection(
          ErrorCode.TOO_LARGE,
          "the checks of unique values and foreign keys exceed %d bytes; write fewer rows in one transaction"
              .formatted(Limits.MAX_RESULT_BYTES));
    }
    long missingBytes =
        (long) MEMORY_FACTOR * report.getByteCount() + parentProbeBytes - reservedBytes;
    if (missingBytes < ByteBudget.SMALL_BUFFER_BYTES) {
      return true;
    }
    reservedBytes += missingBytes;
    return branch.reserveData(missingBytes);
  }

  private void addWriteProbes(RowHold hold, Origin origin) {
    byte[] key = hold.getRow().getKey();
    boolean isDeleted = hold.afterImage != null && hold.afterImage.length == 0;
    TableLayout layout = layouts.findLayout(catalog, key);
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
    byte[] command =
        ProbeExecution.encodeParentProbe(
            new ByteWriter()
                .writeRaw(parent.getPrefix().bytes())
                .writeRaw(KeyCodec.encodeValues(values))
                .toByteArray(),
            index);
    if (parentProbes.add(new ByteKey(command))) {
      parentProbeBytes += BYTES_PER_PROBE + command.length;
      addProbe(
          operationIndex,
          KeyCodec.encodeValues(values.subList(0, parent.getPartitionColumnCount())),
          command);
    }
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
        if (valueKey != null && index.fitsLimit(valueKey)) {
          addProbe(
              operationIndex,
              index.findRoutingKey(values),
              ProbeExecution.encodeValueProbe(valueKey, null));
        }
      }
    }
  }

  private void addProbe(int operationIndex, byte @Nullable [] routingKey, byte[] command) {
    report.addProbe(new Probe(operationIndex, routingKey, command));
    budget.addExaminedBytes(BYTES_PER_PROBE + command.length);
  }
}
