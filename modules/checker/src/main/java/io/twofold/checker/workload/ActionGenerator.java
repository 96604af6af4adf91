package io.twofold.checker.workload;

import io.twofold.checker.Access;
import io.twofold.model.ErrorCode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Draws the actions of transactions. Each seed favors a different mix of data types. */
final class ActionGenerator {
  private enum DataType {
    LIST,
    COUNTER,
    ROW_REGISTER,
    DOCUMENT_REGISTER
  }

  /** A document scan locks most keys, so it is drawn less often if there are more than this. */
  private static final int MAX_SCANNED_KEY_COUNT = 16;

  private final RandomGenerator random;
  private final int keyCount;
  private final int maxActionCount;
  private final int exclusiveAddPercent;
  private final boolean scansDocumentsUnderLocks;
  private final Payloads payloads;
  private final Lists lists;
  private final Registers registers;
  private final Counters counters;
  private final List<DataType> weightedTypes = new ArrayList<>();
  private boolean hasDocumentIndexes;

  ActionGenerator(RandomGenerator random, WorkloadOptions options, Counters counters) {
    this.random = random;
    this.keyCount = options.keyCount();
    this.scansDocumentsUnderLocks = options.scansDocumentsUnderLocks();
    this.payloads = new Payloads(options.maxPaddingBytes());
    this.lists = new Lists(payloads, keyCount);
    this.registers = new Registers(payloads, keyCount);
    this.counters = counters;
    this.maxActionCount = random.nextInt(2, 6);
    this.exclusiveAddPercent = List.of(0, 10, 10, 60).get(random.nextInt(4));
    for (DataType type : DataType.values()) {
      weightedTypes.addAll(Collections.nCopies(1 << (2 * random.nextInt(3)), type));
    }
  }

  /** Draws at least one write unless {@code readOnly}, because only writes log an outcome. */
  List<Action> drawActions(boolean readOnly) {
    return drawActions(
        readOnly, scansDocumentsUnderLocks && random.nextInt(keyCount) < MAX_SCANNED_KEY_COUNT);
  }

  List<Action> drawSnapshotReads() {
    return drawActions(true, true);
  }

  private List<Action> drawActions(boolean readOnly, boolean scansDocuments) {
    List<Action> actions = new ArrayList<>();
    Set<String> writtenKeys = new HashSet<>();
    int minCount = 1 + random.nextInt(maxActionCount);
    while (actions.size() < minCount) {
      boolean writing = !readOnly && random.nextBoolean();
      int index = drawKeyIndex();
      actions.addAll(
          switch (weightedTypes.get(random.nextInt(weightedTypes.size()))) {
            case LIST ->
                List.of(
                    writing
                        ? lists.append(index)
                        : lists.read(index, random.nextBoolean(), drawForUpdate(readOnly)));
            case COUNTER -> drawCounterActions(index, writing, readOnly);
            case ROW_REGISTER ->
                !writing && random.nextBoolean()
                    ? List.of(drawScan(index))
                    : drawRegisterActions(drawRow(index), writing, readOnly, writtenKeys);
            case DOCUMENT_REGISTER ->
                !writing
                        && hasDocumentIndexes
                        && random.nextInt(keyCount) < MAX_SCANNED_KEY_COUNT / 4
                        && random.nextBoolean()
                    ? List.of(drawDocumentLookup())
                    : !writing && scansDocuments && random.nextInt(3) == 0
                        ? List.of(drawDocumentScan(index))
                        : drawRegisterActions(
                            new DocumentRegister(payloads, index), writing, readOnly, writtenKeys);
          });
    }
    if (!readOnly && actions.stream().allMatch(action -> action.writes().isEmpty())) {
      actions.add(lists.append(drawKeyIndex()));
    }
    return actions;
  }

  /** Draws a scan of {@code index}, and at times a filtered scan of the table that covers it. */
  List<Action> drawIndexComparison(String index) {
    int group = random.nextInt(RowRegister.GROUP_COUNT);
    return random.nextBoolean()
        ? List.of(drawSlotScan(index, null, 0))
        : List.of(drawSlotScan(index, group, 0), registers.filterGroup(group, 0));
  }

  /** Lets later actions use the indexes of {@link DocumentRegister}. */
  void enableDocumentIndexes() {
    hasDocumentIndexes = true;
  }

  /** Is {@link #drawIndexComparison} for documents. */
  List<Action> drawDocumentIndexComparison(String index, boolean isOnSnapshot) {
    int group = random.nextInt(2);
    Action lookup = registers.scanDocumentValues(index, group, 0);
    return (isOnSnapshot || scansDocumentsUnderLocks) && random.nextBoolean()
        ? List.of(lookup, registers.scanDocuments("", "", group, 0))
        : List.of(lookup);
  }

  /** Draws transactions that all add to one counter by expression, some of them past its bounds. */
  List<List<Action>> drawRowBurst() {
    int index = drawKeyIndex();
    List<List<Action>> burst = new ArrayList<>();
    for (int count = random.nextInt(3, 9); count > 0; count--) {
      List<Action> actions = random.nextBoolean() ? drawActions(false, false) : new ArrayList<>();
      if (counters.isAvailable(index)) {
        Action add = counters.add(index, random.nextInt(-8, 9), Counters.AddForm.EXPRESSION);
        actions.add(random.nextBoolean() ? 0 : actions.size(), add);
      }
      burst.add(actions.isEmpty() ? drawAppends() : actions);
    }
    return burst;
  }

  /** Draws a transaction whose outcome later reads reveal, even if its id has expired. */
  List<Action> drawAppends() {
    return Stream.generate(() -> lists.append(drawKeyIndex())).limit(2).toList();
  }

  /** Reads every key for update, which a leftover lock or intent of any mode would block. */
  List<Action> readEverything() {
    return Stream.of(lists.readAll(), registers.readAll(), counters.readAll())
        .flatMap(Function.identity())
        .toList();
  }

  private List<Action> drawCounterActions(int index, boolean writing, boolean readOnly) {
    if (!counters.isAvailable(index)) {
      return List.of();
    }
    return List.of(
        writing
            ? counters.add(index, random.nextInt(-5, 6), drawAddForm())
            : counters.read(index, drawForUpdate(readOnly)));
  }

  private List<Action> drawRegisterActions(
      Register register, boolean writing, boolean readOnly, Set<String> writtenKeys) {
    if (!writing) {
      return List.of(registers.read(register, drawForUpdate(readOnly)));
    }
    // A rejection is checked against other transactions' writes, so it must not rest on this one's.
    boolean mayReject = writtenKeys.add(register.key()) && random.nextBoolean();
    if (!mayReject) {
      return List.of(registers.read(register, random.nextBoolean()), drawWrite(register, false));
    }
    long expectedValue = registers.getLastReadValue(register);
    if (expectedValue == Access.ABSENT && random.nextInt(4) > 0) {
      return List.of(registers.insert(register));
    }
    if (register instanceof DocumentRegister document && random.nextBoolean()) {
      Action write = drawWrite(register, false);
      return List.of(
          Action.ofWrite(
                  document.addCondition(write.operation(), expectedValue),
                  write.writes().getFirst())
              .requireValue(register.key(), expectedValue, ErrorCode.CHECK_FAILED));
    }
    Action check = registers.check(register, expectedValue);
    return random.nextInt(4) == 0
        ? List.of(check)
        : List.of(check, drawWrite(register, expectedValue != Access.ABSENT));
  }

  private Action drawWrite(Register register, boolean exists) {
    if (exists && random.nextInt(3) == 0) {
      return registers.write(register, register::createComputedUpdate);
    }
    return random.nextInt(3) == 0
        ? registers.delete(register)
        : registers.write(register, exists ? register::createUpdate : register::createPut);
  }

  private Action drawScan(int partition) {
    if (random.nextInt(4 + keyCount) < 2) {
      int group = random.nextInt(RowRegister.GROUP_COUNT);
      return switch (random.nextInt(4)) {
        case 0 -> registers.scanTable(random.nextInt(4));
        case 1 -> registers.filterGroup(group, random.nextInt(4));
        case 2 -> registers.lookUpGroup(group, random.nextInt(3), random.nextBoolean());
        default ->
            drawSlotScan(
                RowRegister.SLOT_INDEX.name(),
                random.nextBoolean() ? null : group,
                random.nextInt(2) * 2);
      };
    }
    int fromSlot = random.nextInt(2);
    int toSlot = RowRegister.SLOT_COUNT - random.nextInt(2);
    return registers.scanPartition(partition, fromSlot, toSlot, random.nextInt(3));
  }

  private Action drawSlotScan(String index, @Nullable Integer group, int limit) {
    return registers.scanSlot(
        index, random.nextInt(RowRegister.SLOT_COUNT), group, limit, random.nextBoolean());
  }

  private Action drawDocumentLookup() {
    int group = random.nextInt(2);
    return random.nextBoolean()
        ? registers.lookUpDocuments(group, random.nextInt(4))
        : registers.scanDocumentValues(
            DocumentRegister.VALUE_INDEX.name(), group, random.nextInt(2) * 2);
  }

  private Action drawDocumentScan(int index) {
    return registers.scanDocuments(
        new DocumentRegister(payloads, index).key(),
        random.nextBoolean() ? "" : new DocumentRegister(payloads, index + random.nextInt(4)).key(),
        random.nextBoolean() ? null : random.nextInt(2),
        random.nextInt(1, 6));
  }

  private Register drawRow(int partition) {
    return new RowRegister(payloads, partition, random.nextInt(RowRegister.SLOT_COUNT));
  }

  private Counters.AddForm drawAddForm() {
    if (random.nextInt(100) >= exclusiveAddPercent) {
      return Counters.AddForm.PLAIN;
    }
    return random.nextInt(3) == 0 ? Counters.AddForm.BOUNDED : Counters.AddForm.EXPRESSION;
  }

  private boolean drawForUpdate(boolean readOnly) {
    return !readOnly && random.nextInt(4) == 0;
  }

  /** Favors low indexes, which makes some keys hot. */
  private int drawKeyIndex() {
    return random.nextInt(1 + random.nextInt(keyCount));
  }
}
