package io.twofold.topology;

import java.util.List;

/**
 * What an administrative request changes.
 *
 * @param name such as {@code table billing}
 * @param columns the columns that the request names, or empty if it concerns the whole subject
 */
public record ChangeSubject(String name, List<String> columns) {
  private static final String COLUMN_SEPARATOR = " column ";

  /** Returns the log subjects that the request fences if it alters nothing. */
  List<String> listFenceSubjects() {
    return columns.isEmpty()
        ? List.of(name)
        : columns.stream().map(column -> name + COLUMN_SEPARATOR + column).toList();
  }

  /** Returns whether a later log entry for {@code loggedSubject} makes the request stale. */
  boolean conflictsWith(String loggedSubject) {
    return loggedSubject.equals(name)
        || (loggedSubject.startsWith(name + COLUMN_SEPARATOR)
            && (columns.isEmpty() || listFenceSubjects().contains(loggedSubject)));
  }
}
