package io.twofold.databases;

import com.sun.security.auth.module.UnixSystem;
import io.twofold.runtime.process.Ports;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** A PostgreSQL server with the database and the superuser {@code twofold}. */
public final class PostgresServer extends ServerProcess {
  /** PostgreSQL refuses to run as root. The capability lets it enter root's directories. */
  private static final List<String> RUN_AS_NOBODY =
      List.of(
          "setpriv",
          "--reuid=65534",
          "--regid=65534",
          "--clear-groups",
          "--inh-caps=+dac_override",
          "--ambient-caps=+dac_override");

  public PostgresServer(Path directory, int port) {
    super(directory, port);
  }

  public static boolean isInstalled() {
    return isOnPath("initdb") && isOnPath("postgres");
  }

  /** Starts a new server on a free port. */
  public static PostgresServer start(Path directory) {
    PostgresServer server = new PostgresServer(directory, Ports.findRandomFreeRange());
    server.start();
    return server;
  }

  /** Returns the URL of a server that has started at least once. It contains the password. */
  public String getUrl() {
    try {
      return "postgresql://twofold:%s@%s:%s/twofold"
          .formatted(Files.readString(getPasswordFile()), Ports.LOOPBACK, port);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the password of " + this, e);
    }
  }

  /** Runs statements in the database of {@link #getUrl}. */
  public void runSql(String sql) {
    try {
      runCommand(
          "sh",
          "-c",
          "PGPASSWORD=$(cat password) psql --no-psqlrc --username=twofold \"$@\"",
          "psql",
          "--host=" + Ports.LOOPBACK,
          "--port=" + port,
          "--command=" + sql);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot run SQL on " + this, e);
    }
  }

  /** Starts an asynchronous streaming standby of this running server. */
  public PostgresServer startStandby(int standbyPort) {
    PostgresServer standby = new PostgresServer(directory.resolve("standby"), standbyPort);
    try {
      runCommand(
          "sh",
          "-c",
          "PGPASSWORD=$(cat password) pg_basebackup --write-recovery-conf --checkpoint=fast --no-sync --username=twofold \"$@\"",
          "pg_basebackup",
          "--host=" + Ports.LOOPBACK,
          "--port=" + port,
          "--pgdata=" + standby.getDataDirectory());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot create a standby of " + this, e);
    }
    standby.start();
    runSql(
        """
        SET statement_timeout = '60s';
        DO $$ BEGIN

          WHILE NOT EXISTS (SELECT FROM pg_stat_replication WHERE state = 'streaming' AND replay_lsn NOTNULL) LOOP
            PERFORM pg_sleep(0.05), pg_stat_clear_snapshot();
          END LOOP;
        END $$
        """);
    return standby;
  }

  /** Kills this server, deletes its data, and promotes {@code standby} on this server's port. */
  public void promoteStandby(PostgresServer standby) {
    kill();
    standby.kill();
    runScript("rm -rf data && mv standby/data data");
    start();
    try {
      runCommand("pg_ctl", "promote", "--pgdata=" + getDataDirectory());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot promote the standby of " + this, e);
    }
  }

  @Override
  public void close() {
    new PostgresServer(directory.resolve("standby"), 0).kill();
    super.close();
  }

  @Override
  List<String> prepareCommand() throws IOException {
    if (!Files.exists(getDataDirectory())) {
      createDatabase();
    }
    // After a crash, this file still says "ready".
    Files.deleteIfExists(getLockFile());
    return createCommand(
        "postgres",
        "-D",
        getDataDirectory().toString(),
        "--port=" + port,
        "--listen_addresses=" + Ports.LOOPBACK,
        "--unix_socket_directories=",
        "--max_connections=300",
        "--shared_buffers=1GB",
        "--max_wal_size=4GB");
  }

  @Override
  boolean isAcceptingConnections() {
    try {
      return Files.readString(getLockFile()).strip().endsWith("ready");
    } catch (IOException e) {
      return false;
    }
  }

  private void createDatabase() throws IOException {
    Files.deleteIfExists(getPasswordFile());
    Files.createFile(
        getPasswordFile(),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(getPasswordFile(), UUID.randomUUID().toString());
    runCommand(
        "initdb",
        "--pgdata=" + getDataDirectory(),
        "--username=twofold",
        "--pwfile=" + getPasswordFile(),
        "--auth=scram-sha-256",
        "--encoding=UTF8",
        "--no-locale");
    runCommand(
        "sh",
        "-c",
        "echo 'CREATE DATABASE twofold' | postgres --single -D \"$0\" postgres",
        getDataDirectory().toString());
  }

  private void runCommand(String... arguments) throws IOException {
    runCommand(createCommand(arguments));
  }

  private static List<String> createCommand(String... arguments) {
    List<String> command =
        new ArrayList<>(new UnixSystem().getUid() == 0 ? RUN_AS_NOBODY : List.of());
    command.addAll(List.of(arguments));
    return command;
  }

  private Path getPasswordFile() {
    return directory.resolve("password");
  }

  private Path getLockFile() {
    return getDataDirectory().resolve("postmaster.pid");
  }
}
