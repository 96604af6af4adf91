package io.twofold.rowstore.external;

import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ReplicatedStore;
import io.twofold.rowstore.external.SequenceRequest.Answer;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Message;
import io.twofold.runtime.RpcServer;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Draws from the database's sequences on the leader of one row shard, and logs the last value of
 * each before it answers. So no value repeats after a standby's promotion has set a sequence back.
 * Requests run one at a time, since each must start from its predecessor's last value.
 */
final class SequenceServer {
  static final ShardId SHARD = ShardId.of(Role.ROW, 0);

  private static final byte[] KEY = {RowKeys.EXTERNAL_STATE_KEYSPACE, 6};
  private static final int FORMAT_VERSION = 1;
  private static final InternalLimit MAX_QUEUED_COUNT =
      new InternalLimit("queued_sequence_requests", 1_024, 2);

  private final ReplicatedStore store;
  private final DatabaseLink link;
  private final Supplier<@Nullable TransactionError> outage;
  private final Map<String, Long> lastValuesBySequence = new TreeMap<>();

  /** The first one is running. */
  private final ArrayDeque<Task> tasks = new ArrayDeque<>();

  private record Task(SequenceRequest request, Consumer<Message> responder) {}

  private record Result(Map<String, Long> lastValues, Answer answer) {}

  SequenceServer(
      ReplicatedStore store, DatabaseLink link, Supplier<@Nullable TransactionError> outage) {
    this.store = store;
    this.link = link;
    this.outage = outage;
  }

  void start() {
    store.get(
        KEY,
        stored -> {
          if (stored != null) {
            restoreLastValues(new ByteReader(stored));
          }
          RpcServer.register(
              store.loop(),
              Endpoint.SEQUENCES.getAddress(SHARD),
              (request, responder) ->
                  addTask(new Task(SequenceRequest.decode(request), responder)));
        });
  }

  private void addTask(Task task) {
    TransactionError error = outage.get();
    if (error == null && tasks.size() >= store.loop().getLimit(MAX_QUEUED_COUNT)) {
      error = link.createError("%d requests wait for its sequences".formatted(tasks.size()));
    }
    if (error != null) {
      task.responder().accept(Answer.ofFailure(TwofoldException.unavailable(error.message())));
    } else if (tasks.add(task) && tasks.size() == 1) {
      runFirstTask();
    }
  }

  private void runFirstTask() {
    SequenceRequest request = tasks.getFirst().request();
    Map<String, Long> lastValues = Map.copyOf(lastValuesBySequence);
    link.submit(
        link.workers().dryRunners(),
        () -> {
          try {
            RowDatabase.Draw draw =
                link.getDatabase().fetchNextValues(link.foundingId(), request, lastValues);
            return new Result(draw.lastValues(), new Answer(draw.values(), null, false));
          } catch (TwofoldException e) {
            return new Result(Map.of(), Answer.ofFailure(e));
          }
        },
        this::finishFirstTask,
        failure ->
            finishFirstTask(
                new Result(
                    Map.of(),
                    Answer.ofFailure(
                        TwofoldException.unavailable(
                            link.describeProblem(failure.getMessage()))))));
  }

  private void finishFirstTask(Result result) {
    Task task = tasks.removeFirst();
    if (!result.lastValues().isEmpty()) {
      lastValuesBySequence.putAll(result.lastValues());
      logLastValues();
    }
    // A deposed leader returns no value, since its write never becomes durable.
    store.whenDurable(() -> task.responder().accept(result.answer()));
    if (!tasks.isEmpty()) {
      runFirstTask();
    }
  }

  private void logLastValues() {
    store.put(
        KEY,
        new ByteWriter()
            .writeByte(FORMAT_VERSION)
            .writeList(
                lastValuesBySequence.entrySet(),
                (entry, output) ->
                    output.writeString(entry.getKey()).writeSignedVarint(entry.getValue()))
            .toByteArray());
  }

  private void restoreLastValues(ByteReader reader) {
    int version = reader.readByte();
    if (version != FORMAT_VERSION) {
      throw new DecodingException("unknown sequence state format version " + version);
    }
    reader
        .readList(input -> Map.entry(input.readString(), input.readSignedVarint()))
        .forEach(entry -> lastValuesBySequence.put(entry.getKey(), entry.getValue()));
  }
}
