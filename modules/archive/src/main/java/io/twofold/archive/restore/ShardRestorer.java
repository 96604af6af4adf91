package io.twofold.archive.restore;

import io.twofold.archive.format.Archive;
import io.twofold.archive.format.Base;
import io.twofold.archive.format.RestorePoint;
import io.twofold.archive.format.ShardArchive;
import io.twofold.raft.LogPosition;
import io.twofold.raft.RaftFormats;
import io.twofold.replication.Dependencies;
import io.twofold.replication.Seal;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.MemoryPlan;
import io.twofold.storage.Database;
import io.twofold.storage.DatabaseImport;
import io.twofold.storage.StorageEngine;
import io.twofold.storage.memory.SlabPool;
import io.twofold.storage.state.LogReplayer;
import io.twofold.storage.state.MutationBatch;
import java.io.IOException;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Builds a shard's database from a base and the log after it. A repeated call resumes from the last
 * whole file or checkpoint. Thread-safe.
 *
 * @param memtableBytes the native memory of one call, above which it writes a checkpoint
 * @param byteListener is told of the bytes that are read from the archive
 */
public record ShardRestorer(
    Archive archive,
    SlabPool pool,
    MemoryPlan memory,
    long memtableBytes,
    LongConsumer byteListener) {

  /** Leaves the state at a point as the first checkpoint of a new group of {@code voters}. */
  public void restoreShard(
      RestorePoint.ShardState state,
      StorageEngine engine,
      String databaseName,
      List<Integer> voters)
      throws IOException {

    if (!hasCheckpoint(engine, databaseName)) {
      engine.deleteDatabase(databaseName);
      RestorePoint.ShardState root = state.listLineage().getFirst();
      ShardArchive shard = archive.getShard(root.shard());
      importBase(shard, shard.readBase(root.baseNumber()), engine.beginImport(databaseName));
    }
    // B2: the attempts that the state has prepared then belong to an earlier term.
    LogPosition restored =
        new LogPosition(state.end().position().term() + 1, state.end().getIndex() + 1);
    try (Database database = engine.openDatabase(databaseName);
        LogReplayer replayer = new LogReplayer(database, pool, memory, state.end().chainId())) {
      LogPosition start =
          RaftFormats.decodeCheckpointPosition(LogReplayer.readCheckpointMetadata(database));
      if (!start.equals(restored)) {
        archive.readLog(
            start,
            state,
            (position, command) -> {
              replayer.applyBatch(command);
              byteListener.accept(command.length);
              if (replayer.getUsedBytes() > memtableBytes) {
                replayer.writeCheckpoint(RaftFormats.encodeCheckpointMetadata(position, voters));
              }
            });
      }
      // The shard may have recorded positions of a coordinator that follow the cut (R39).
      MutationBatch deletion = new MutationBatch();
      deletion.delete(ByteSlice.of(new byte[] {Dependencies.KEYSPACE}));
      // A seal names a version of the former cluster's metadata.
      deletion.delete(ByteSlice.of(Seal.createKey()));
      replayer.applyBatch(deletion.encode());
      replayer.writeCheckpoint(RaftFormats.encodeCheckpointMetadata(restored, voters));
    }
  }

  private static boolean hasCheckpoint(StorageEngine engine, String databaseName)
      throws IOException {
    try (Database database = engine.openDatabase(databaseName)) {
      return LogReplayer.readCheckpointMetadata(database) != null;
    }
  }

  private void importBase(ShardArchive shard, Base base, DatabaseImport target) throws IOException {
    for (Base.StoredFile file : base.files()) {
      target.addFileIfAbsent(
          file.name(),
          output -> {
            for (Base.Part part : file.parts()) {
              shard.copyPart(part, output);
              byteListener.accept(part.byteCount());
            }
          });
    }
    target.commit();
  }
}
