package io.twofold.model;

import java.util.List;

/** What attaching tables of PostgreSQL would change there, and which of them it would refuse. */
public record AttachmentPlan(List<Group> groups) {
  public AttachmentPlan {
    groups = List.copyOf(groups);
  }

  /**
   * Tables that foreign keys link, so that all or none of them attach.
   *
   * @param refusals each names a table, the object, the reason and, if there is one, the fix
   */
  public record Group(List<String> tables, List<Statement> statements, List<String> refusals) {
    public Group {
      tables = List.copyOf(tables);
      statements = List.copyOf(statements);
      refusals = List.copyOf(refusals);
    }
  }

  /** DDL that an attachment runs, and the DDL with which the detachment reverts it. */
  public record Statement(String sql, String undoSql) {}
}
