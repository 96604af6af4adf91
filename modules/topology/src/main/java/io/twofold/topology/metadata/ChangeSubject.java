package io.twofold.topology.metadata;

import java.util.List;

/**
 * What an administrative request changes.
 *
 * @param name such as {@code table billing}
 * @param columns the columns that the request names, or empty if it concerns the whole subject
 * @param isIndexAddition whether it commutes with the additions of other indexes, and so is logged
 *     under its own index
 */
public record ChangeSubject(String name, List<String> columns, boolean isIndexAddition) {
  /** The only entry of {@code columns} for a table's attachment. It is no valid column name. */
  public static final String ATTACHMENT = "(attachment)";

  /**
   * The name for a change of policies. An entry of {@code columns} then names a table or
   * collection.
   */
  public static final String EXPIRY = "expiry";

  private static final String COLUMN_SEPARATOR = " column ";

  public ChangeSubject(String name, List<String> columns) {
    this(name, columns, false);
  }

  /** Returns the log subject of a request that alters something. Policies change independently. */
  public String getLogSubject() {
    return name.equals(EXPIRY) || isIndexAddition ? listFenceSubjects().getFirst() : name;
  }

  /** Returns the log subjects that the request fences if it alters nothing. */
  List<String> listFenceSubjects() {
    return columns.isEmpty()
        ? List.of(name)
        : columns.stream().map(column -> name + COLUMN_SEPARATOR + column).toList();
  }

  /** Returns whether a later log entry for {@code loggedSubject} makes the request stale. */
  boolean conflictsWith(String loggedSubject, boolean isFence) {
    if (isFence && columns.contains(ATTACHMENT)) {
      // An attachment keeps the definition that a repeated creation or addition has confirmed.
      return listFenceSubjects().contains(loggedSubject);
    }
    boolean isIndexAdded =
        !isFence && !name.equals(EXPIRY) && loggedSubject.startsWith(name + COLUMN_SEPARATOR);
    if (isIndexAdded && !isIndexAddition) {
      return true;
    }
    // A delayed policy must not reach a table or collection that has replaced its own.
    boolean isStoreChange = name.equals(EXPIRY) && !isFence && columns.contains(loggedSubject);
    return isStoreChange
        || loggedSubject.equals(name)
        || (loggedSubject.startsWith(name + COLUMN_SEPARATOR)
            && (columns.isEmpty() || listFenceSubjects().contains(loggedSubject)));
  }
}
