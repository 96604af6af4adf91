package io.twofold.checker.workload;

import static java.util.Objects.requireNonNull;

import io.twofold.checker.Access;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.Value;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The actions on registers of either store. */
final class Registers {
  /** A register in a page. */
  private record Found(String key, Result result) {}

  private final Payloads payloads;
  private final int keyCount;

  /** Recent values, so that checks often succeed. */
  private final Map<String, Long> lastReadValues = new HashMap<>();

  Registers(Payloads payloads, int keyCount) {
    this.payloads = payloads;
    this.keyCount = keyCount;
  }

  long getLastReadValue(Register register) {
    return lastReadValues.getOrDefault(register.key(), Access.ABSENT);
  }

  Action read(Register register, boolean forUpdate) {
    return Action.ofRead(
        register.createGet(forUpdate), result -> List.of(toRead(register, result)));
  }

  Action check(Register register, long value) {
    return new Action(register.createCheck(value), null, List.of(), List.of(), null)
        .requireValue(register.key(), value, ErrorCode.CHECK_FAILED);
  }

  Action insert(Register register) {
    return write(register, register::createInsert)
        .requireValue(register.key(), Access.ABSENT, ErrorCode.ALREADY_EXISTS);
  }

  Action write(Register register, Function<Long, Operation> createOperation) {
    long value = payloads.createValue();
    return Action.ofWrite(
        createOperation.apply(value), new Access.RegisterWrite(register.key(), value));
  }

  Action delete(Register register) {
    return Action.ofWrite(
        register.createDelete(), new Access.RegisterWrite(register.key(), Access.ABSENT));
  }

  /** Scans the slots from {@code fromSlot} up to {@code toSlot}, which is exclusive. */
  Action scanPartition(int partition, int fromSlot, int toSlot, int limit) {
    List<RowRegister> range = listRows(partition).toList().subList(fromSlot, toSlot);
    Operation scan =
        new Operation.RowScan(
            RowRegister.TABLE,
            Map.of("partition", Value.of(partition)),
            fromSlot == 0 ? Map.of() : Map.of("slot", Value.of(fromSlot)),
            toSlot == RowRegister.SLOT_COUNT ? Map.of() : Map.of("slot", Value.of(toSlot)),
            limit,
            null);
    return Action.ofRead(scan, result -> toReads((Result.Rows) result, range));
  }

  Action scanTable(int limit) {
    List<RowRegister> range = listAllRows().toList();
    return Action.ofRead(
        new Operation.RowScan(RowRegister.TABLE, Map.of(), Map.of(), Map.of(), limit, null),
        result -> toReads((Result.Rows) result, range));
  }

  /** Scans the table with a filter that selects one group. */
  Action filterGroup(int group, int limit) {
    List<RowRegister> range = listAllRows().filter(row -> row.getGroup() == group).toList();
    return Action.ofRead(
        new Operation.RowScan(RowRegister.TABLE, Map.of(), Map.of(), Map.of(), limit, null)
            .withFilter(createGroupFilter(group)),
        result -> toReads((Result.Rows) result, range));
  }

  /** Looks one group up in {@link RowRegister#GROUP_INDEX}, whose order is that of the keys. */
  Action lookUpGroup(int group, int limit, boolean reverse) {
    List<RowRegister> range = listAllRows().filter(row -> row.getGroup() == group).toList();
    Map<String, Value> key = Map.of(RowRegister.GROUP, RowRegister.encodeGroup(group));
    return Action.ofRead(
        new Operation.RowScan(RowRegister.TABLE, key, Map.of(), Map.of(), limit, null, reverse)
            .withIndex(RowRegister.GROUP_INDEX.name()),
        result -> toReads((Result.Rows) result, reverse ? range.reversed() : range));
  }

  /**
   * Scans one slot in an index like {@link RowRegister#SLOT_INDEX}, whose entries each write moves.
   * Only a last page shows which registers are absent.
   *
   * @param group what a filter selects, or null for a scan without one
   */
  Action scanSlot(String index, int slot, @Nullable Integer group, int limit, boolean reverse) {
    List<RowRegister> range =
        listAllRows()
            .filter(row -> row.slot() == slot && (group == null || row.getGroup() == group))
            .toList();
    return Action.ofRead(
        new Operation.RowScan(
            RowRegister.TABLE,
            Map.of("slot", Value.of(slot)),
            Map.of(),
            Map.of(),
            limit,
            null,
            reverse,
            group == null ? null : createGroupFilter(group),
            index),
        result -> {
          Result.Rows page = (Result.Rows) result;
          List<Map<String, Value>> rows = reverse ? page.rows().reversed() : page.rows();
          if (!rows.equals(sortRows(rows, RowRegister.SERIAL))) {
            throw new IllegalArgumentException("the rows are not in the order of index " + index);
          }
          List<RowRegister> found =
              rows.stream().map(row -> RowRegister.ofRow(payloads, row)).toList();
          return toReads(
              new Result.Rows(sortRows(rows, "partition"), null),
              range.stream().filter(row -> page.cursor() == null || found.contains(row)).toList());
        });
  }

  private static List<Map<String, Value>> sortRows(List<Map<String, Value>> rows, String column) {
    return rows.stream()
        .sorted(Comparator.comparingLong(row -> requireNonNull(row.get(column)).asLong()))
        .toList();
  }

  private static Operation.RowFilter createGroupFilter(int group) {
    return new Operation.RowFilter(
        Map.of(RowRegister.GROUP, RowRegister.encodeGroup(group)), Map.of(), Map.of());
  }

  /**
   * Scans the documents from {@code fromKey} up to {@code toKey}, which is exclusive or empty.
   *
   * @param group what a filter selects, or null for a scan without one
   */
  Action scanDocuments(String fromKey, String toKey, @Nullable Integer group, int limit) {
    List<DocumentRegister> range =
        listDocuments()
            .filter(register -> group == null || register.getGroup() == group)
            .filter(
                register ->
                    register.key().compareTo(fromKey) >= 0
                        && (toKey.isEmpty() || register.key().compareTo(toKey) < 0))
            .sorted(Comparator.comparing(Register::key))
            .toList();
    return Action.ofRead(
        new Operation.DocumentScan(
            DocumentRegister.COLLECTION,
            "",
            fromKey,
            toKey,
            "",
            limit,
            null,
            group == null
                ? null
                : new Operation.DocumentFilter(
                    DocumentRegister.GROUP_PATH, null, group.toString(), null)),
        result -> toReads((Result.Documents) result, range));
  }

  /**
   * Looks one group up in {@link DocumentRegister#GROUP_INDEX}, whose order is that of the keys.
   */
  Action lookUpDocuments(int group, int limit) {
    List<DocumentRegister> range = listDocuments(group);
    return Action.ofRead(
        createLookup(DocumentRegister.GROUP_INDEX.name(), group, limit),
        result -> toReads((Result.Documents) result, range));
  }

  /**
   * Scans one group in an index like {@link DocumentRegister#VALUE_INDEX}. Only a last page shows
   * which registers are absent.
   */
  Action scanDocumentValues(String index, int group, int limit) {
    List<DocumentRegister> range = listDocuments(group);
    return Action.ofRead(
        createLookup(index, group, limit),
        result -> {
          Result.Documents page = (Result.Documents) result;
          // The value is the first member, and ends with a colon or padding, never with a digit.
          if (!page.documents()
              .equals(sortDocuments(page, document -> requireNonNull(document.json())))) {
            throw new IllegalArgumentException(
                "the documents are not in the order of index " + index);
          }
          List<String> foundKeys =
              page.documents().stream().map(Result.ScannedDocument::key).toList();
          return toReads(
              new Result.Documents(sortDocuments(page, Result.ScannedDocument::key), null),
              range.stream()
                  .filter(register -> page.cursor() == null || foundKeys.contains(register.key()))
                  .toList());
        });
  }

  private static Operation createLookup(String index, int group, int limit) {
    Map<String, String> key = Map.of(DocumentRegister.GROUP_PATH, Integer.toString(group));
    return new Operation.DocumentScan(DocumentRegister.COLLECTION, "", "", "", "", limit, null)
        .withIndex(new Operation.DocumentIndexRange(index, key));
  }

  private static List<Result.ScannedDocument> sortDocuments(
      Result.Documents page, Function<Result.ScannedDocument, String> sortKey) {
    return page.documents().stream().sorted(Comparator.comparing(sortKey)).toList();
  }

  private List<DocumentRegister> listDocuments(int group) {
    return listDocuments()
        .filter(register -> register.getGroup() == group)
        .sorted(Comparator.comparing(Register::key))
        .toList();
  }

  private List<Access> toReads(Result.Documents page, List<DocumentRegister> range) {
    return toReads(
        page.documents().stream()
            .map(
                document ->
                    new Found(document.key(), new Result.Document(requireNonNull(document.json()))))
            .toList(),
        page.cursor() == null,
        range);
  }

  Stream<Action> readAll() {
    return Stream.<Register>concat(listDocuments(), listAllRows())
        .map(register -> read(register, true));
  }

  private List<Access> toReads(Result.Rows page, List<RowRegister> range) {
    return toReads(
        page.rows().stream()
            .map(row -> new Found(RowRegister.ofRow(payloads, row).key(), new Result.Row(row)))
            .toList(),
        page.cursor() == null,
        range);
  }

  /** Returns a read of every register in a page, and of every absent one that the page covers. */
  private List<Access> toReads(List<Found> page, boolean isLast, List<? extends Register> range) {
    List<String> keys = range.stream().map(Register::key).toList();
    List<Access> reads = new ArrayList<>();
    int nextIndex = 0;
    for (Found found : page) {
      int index = keys.indexOf(found.key);
      if (index < nextIndex) {
        throw new IllegalArgumentException(found.key + " is repeated, unsorted or not in range");
      }
      range.subList(nextIndex, index).forEach(absent -> reads.add(toRead(absent, Result.NONE)));
      reads.add(toRead(range.get(index), found.result));
      nextIndex = index + 1;
    }
    if (isLast) {
      range
          .subList(nextIndex, range.size())
          .forEach(absent -> reads.add(toRead(absent, Result.NONE)));
    }
    return reads;
  }

  private Access toRead(Register register, Result result) {
    long value = register.decodeValue(result);
    lastReadValues.put(register.key(), value);
    return new Access.RegisterRead(register.key(), value);
  }

  private Stream<DocumentRegister> listDocuments() {
    return IntStream.range(0, keyCount).mapToObj(index -> new DocumentRegister(payloads, index));
  }

  private Stream<RowRegister> listAllRows() {
    return IntStream.range(0, keyCount).boxed().flatMap(this::listRows);
  }

  private Stream<RowRegister> listRows(int partition) {
    return IntStream.range(0, RowRegister.SLOT_COUNT)
        .mapToObj(slot -> new RowRegister(payloads, partition, slot));
  }
}
