package io.twofold.postgres;

import static java.util.stream.Collectors.joining;

import io.twofold.model.AttachmentPlan;
import io.twofold.model.ErrorCode;
import io.twofold.model.SchemaChange;
import io.twofold.model.TwofoldException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What attaching a group of tables needs, while the rules fill it in. */
final class GroupPlan {
  private final List<String> tableNames;
  private final List<Alteration> alterations = new ArrayList<>();
  private final List<SchemaChange.AddIndex> indexes = new ArrayList<>();
  private final Map<String, List<String>> refusalsByTable = new LinkedHashMap<>();

  /** The objects that a rule has altered or refused. */
  private final Set<String> subjects = new HashSet<>();

  /** The foreign keys among the group's tables. */
  private final List<ForeignKey> foreignKeys = new ArrayList<>();

  GroupPlan(List<String> tableNames) {
    this.tableNames = tableNames;
  }

  List<String> getTableNames() {
    return tableNames;
  }

  List<Alteration> getAlterations() {
    return alterations;
  }

  List<SchemaChange.AddIndex> getIndexes() {
    return indexes;
  }

  List<ForeignKey> getForeignKeys() {
    return foreignKeys;
  }

  void addForeignKey(ForeignKey key) {
    foreignKeys.add(key);
  }

  Set<String> getSubjects() {
    return subjects;
  }

  void addAlteration(Alteration alteration) {
    subjects.add(alteration.subject());
    alterations.add(alteration);
  }

  /**
   * Adds an index that enforces a constraint, unless an equal one does, as for the foreign keys of
   * several partitions. Returns its name.
   */
  String addIndex(
      String table, String constraintName, List<String> columns, @Nullable String parentTable) {
    List<SchemaChange.AddIndex> siblings =
        indexes.stream().filter(index -> index.table().equals(table)).toList();
    for (SchemaChange.AddIndex sibling : siblings) {
      if (sibling.columns().equals(columns) && Objects.equals(sibling.parentTable(), parentTable)) {
        return sibling.name();
      }
    }
    String stem = constraintName.replaceAll("^[^A-Za-z_]|[^\\w-]", "_");
    boolean isTaken = siblings.stream().anyMatch(sibling -> sibling.name().equals(stem));
    String name = isTaken ? "%.60s_%d".formatted(stem, siblings.size()) : stem;
    indexes.add(new SchemaChange.AddIndex(table, name, columns, parentTable == null, parentTable));
    return name;
  }

  void addRefusal(String table, String reason) {
    refusalsByTable.computeIfAbsent(table, _ -> new ArrayList<>()).add(reason);
  }

  /** Refuses an object, in place of the inspector's less specific violation. */
  void refuseSubject(String table, String subject, String defect, String fix) {
    if (subjects.add(subject) || !subject.startsWith("constraint")) {
      addRefusal(table, "%s %s; %s".formatted(subject, defect, fix));
    }
  }

  /** Throws an INVALID {@link TwofoldException} that lists every refusal. */
  void requireNoRefusal() {
    if (!refusalsByTable.isEmpty()) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          refusalsByTable.entrySet().stream()
              .map(
                  entry ->
                      "cannot attach table %s: %s"
                          .formatted(entry.getKey(), String.join("; ", entry.getValue())))
              .collect(joining("; ")));
    }
  }

  AttachmentPlan.Group toGroup() {
    return new AttachmentPlan.Group(
        tableNames,
        alterations.stream()
            .map(each -> new AttachmentPlan.Statement(each.sql(), each.undoSql()))
            .toList(),
        refusalsByTable.entrySet().stream()
            .flatMap(
                entry ->
                    entry.getValue().stream()
                        .map(reason -> "table %s: %s".formatted(entry.getKey(), reason)))
            .toList());
  }
}
