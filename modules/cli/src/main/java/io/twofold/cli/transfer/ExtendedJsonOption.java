package io.twofold.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.backup.Backup;
import io.twofold.configuration.CommandException;
import io.twofold.document.json.EditException;
import io.twofold.mongodb.migration.WrapperInterpretation;
import io.twofold.topology.identity.RestoreSource;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The option of {@code restore} and {@code export} that interprets the Extended JSON of an earlier
 * backup.
 */
final class ExtendedJsonOption {
  @Option(
      names = "--extended-json",
      paramLabel = "MODE",
      description =
          "For a backup of 0.2.0 or 0.3.0: typed makes MongoDB store {\"$oid\": ...} and the like as their BSON types, and literal as objects.")
  private @Nullable WrapperInterpretation interpretation;

  private String backupIdSuffix = "";

  /** Throws {@link CommandException} if {@code backup} needs the option and lacks it. */
  Backup interpretBackup(Backup backup) throws IOException {
    if (!backup.hasAmbiguousExtendedJson()) {
      return backup;
    }
    backup.readDocuments(this::checkDocument);
    if (interpretation == null) {
      return backup;
    }
    backupIdSuffix = "/" + interpretation;
    return backup.withDocumentConverter(interpretation::convertDocument);
  }

  /** Machines that interpret one backup differently hold different data, and so must not join. */
  RestoreSource createRestoreSource(Backup backup) {
    RestoreSource source = backup.getManifest().toRestoreSource();
    return new RestoreSource(source.backupId() + backupIdSuffix, source.historyId());
  }

  private void checkDocument(String collection, String key, String json) {
    try {
      if (WrapperInterpretation.isAmbiguous(json.getBytes(UTF_8)) && interpretation == null) {
        throw RestoreCheck.createDocumentError(
            collection,
            key,
            "it has Extended JSON such as $date or $oid, and a backup of 0.2.0 or 0.3.0 does not record whether MongoDB held a typed value or an ordinary object. Give --extended-json typed, unless another program stored such objects; then give --extended-json literal");
      }
    } catch (EditException _) {
      // MongoDB cannot store it, so it has no BSON type. RestoreCheck and import refuse it there.
    }
  }
}
