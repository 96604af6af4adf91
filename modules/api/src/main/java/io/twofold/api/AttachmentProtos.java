package io.twofold.api;

import io.twofold.api.v1.Proto;
import io.twofold.api.wire.ValueWire;
import io.twofold.model.AttachmentPlan;
import io.twofold.model.SqlTraits;
import java.util.List;

/** Converts the messages about attached tables. */
public final class AttachmentProtos {
  private AttachmentProtos() {}

  public static Proto.TableNames encodeNames(List<String> names) {
    return Proto.TableNames.newBuilder().addAllNames(names).build();
  }

  public static Proto.AttachmentPlan toProto(AttachmentPlan plan) {
    Proto.AttachmentPlan.Builder proto = Proto.AttachmentPlan.newBuilder();
    for (AttachmentPlan.Group group : plan.groups()) {
      Proto.AttachmentPlan.Group.Builder builder =
          proto.addGroupsBuilder().addAllTables(group.tables()).addAllRefusals(group.refusals());
      for (AttachmentPlan.Statement statement : group.statements()) {
        builder.addStatementsBuilder().setSql(statement.sql()).setUndoSql(statement.undoSql());
      }
    }
    return proto.build();
  }

  public static AttachmentPlan fromProto(Proto.AttachmentPlan proto) {
    return new AttachmentPlan(
        proto.getGroupsList().stream()
            .map(
                group ->
                    new AttachmentPlan.Group(
                        group.getTablesList(),
                        group.getStatementsList().stream()
                            .map(
                                each ->
                                    new AttachmentPlan.Statement(each.getSql(), each.getUndoSql()))
                            .toList(),
                        group.getRefusalsList()))
            .toList());
  }

  static Proto.SqlTraits toProto(SqlTraits traits) {
    Proto.SqlTraits.Builder proto = Proto.SqlTraits.newBuilder();
    if (traits.changedDefault() != null) {
      proto.setChangedDefault(ValueWire.toProto(traits.changedDefault()));
    }
    return proto
        .setType(traits.type())
        .setMaxBytes(traits.maxBytes())
        .setChecked(traits.isChecked())
        .setComputedDefault(traits.hasComputedDefault())
        .setGenerated(traits.isGenerated())
        .setUpdateTrigger(traits.hasUpdateTrigger())
        .setComparedType(traits.comparedType())
        .addAllLabels(traits.labels())
        .build();
  }

  static SqlTraits fromProto(Proto.SqlTraits proto) {
    return new SqlTraits(
        proto.getType(),
        proto.getMaxBytes(),
        proto.getChecked(),
        proto.getComputedDefault(),
        proto.getGenerated(),
        proto.getUpdateTrigger(),
        proto.getComparedType(),
        proto.getLabelsList(),
        proto.hasChangedDefault() ? ValueWire.fromProto(proto.getChangedDefault()) : null);
  }
}
