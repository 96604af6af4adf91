package io.twofold.configuration.credentials;

import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.twofold.configuration.CommandException;
import io.twofold.storage.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Reads and writes the files of a {@link CredentialDirectory}. */
public final class SecretFiles {
  static final String OWNER_ONLY = "rw-------";
  static final String PUBLIC = "rw-r--r--";

  private SecretFiles() {}

  /** Returns a secret's text, unless the file is absent or other users can use it. */
  public static String read(Path file) throws IOException {
    return Files.readString(requirePrivate(file)).strip();
  }

  /** The group may read, because container platforms mount secrets that way. */
  static Path requirePrivate(Path file) throws IOException {
    Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(requirePresent(file));
    if (permissions.contains(PosixFilePermission.OTHERS_READ)
        || permissions.contains(PosixFilePermission.GROUP_WRITE)
        || permissions.contains(PosixFilePermission.OTHERS_WRITE)) {
      throw new CommandException(file + " is open to other users; run chmod 600 on it");
    }
    return file;
  }

  static Path requirePresent(Path file) {
    if (!Files.exists(file)) {
      throw new CommandException(file + " is missing; copy it from where 'twofold init' ran");
    }
    return file;
  }

  /** Replaces a file atomically. Its content is never open to more than {@code permissions}. */
  static void write(Path file, String text, String permissions) throws IOException {
    Path directory = requireNonNull(file.getParent());
    Directories.createDurably(directory);
    Path temporaryFile = Files.createTempFile(directory, null, null);
    Files.writeString(temporaryFile, text, WRITE, SYNC);
    Files.setPosixFilePermissions(temporaryFile, PosixFilePermissions.fromString(permissions));
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    Directories.sync(directory);
  }
}
