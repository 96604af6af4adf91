package io.twofold.postgres;

import io.twofold.rowstore.external.DatabaseException;
import java.sql.SQLException;
import java.util.Set;

/** Classifies errors by their SQLSTATE. */
final class SqlFailures {
  /**
   * The classes of SQLSTATE with which the server rejects a definition however often it is sent.
   */
  private static final Set<String> PERMANENT_ERROR_CLASSES =
      Set.of("0A", "22", "23", "2B", "3F", "42", "54");

  private static final String DISK_FULL_STATE = "53100";

  /** The states with which it also rejects a flush until an administrator acts. */
  private static final Set<String> REJECTION_STATES =
      Set.of("25006", DISK_FULL_STATE, "55000", "P0001");

  private SqlFailures() {}

  static DatabaseException convertFailure(SQLException failure) {
    String message = String.valueOf(failure.getMessage()).lines().findFirst().orElse("");
    if (isConnectionLimit(failure)) {
      return DatabaseException.ofConnectionLimit(message, failure);
    }
    return isPermanent(failure) || REJECTION_STATES.contains(String.valueOf(failure.getSQLState()))
        ? DatabaseException.ofRejection(message, failure)
        : new DatabaseException(message, failure);
  }

  static boolean isPermanent(SQLException failure) {
    String state = failure.getSQLState();
    return state != null && PERMANENT_ERROR_CLASSES.stream().anyMatch(state::startsWith);
  }

  static boolean isDiskFull(SQLException failure) {
    return DISK_FULL_STATE.equals(failure.getSQLState());
  }

  static boolean isConnectionLimit(SQLException failure) {
    return "53300".equals(failure.getSQLState());
  }

  static boolean isLockTimeout(SQLException failure) {
    return "55P03".equals(failure.getSQLState());
  }
}
