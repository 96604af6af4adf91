package io.twofold.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.MessageGroup;
import io.twofold.runtime.Settings;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.transaction.ParticipantRequest.Execute;
import io.twofold.transaction.ParticipantRequest.Mode;
import io.twofold.transaction.lock.LockTable;
import java.lang.ref.WeakReference;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestPreloaderTest {
  private final List<String> calledMethods = new ArrayList<>();
  private final RequestPreloader<?> preloader =
      new RequestPreloader<>(createRecordingParticipant(), null, createLockTable());

  @Test
  void preloaderDoesNotRetainTheInboxBuffer() {
    WeakReference<byte[]> buffer = preloadExecute();
    System.gc();

    assertThat(calledMethods).containsExactly("announceCommand", "preloadAnnounced");
    assertThat(buffer.get()).isNull();
  }

  private Participant<?> createRecordingParticipant() {
    return (Participant<?>)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Participant.class},
            (_, method, arguments) -> {
              calledMethods.add(method.getName());
              return arguments == null ? null : arguments[0];
            });
  }

  private static LockTable createLockTable() {
    EventLoop loop = new SimulatedWorld(1).addNode(1, _ -> {}).loop();
    return new LockTable(
        loop, Settings.DEFAULTS, 1, new SimpleMeterRegistry(), (_, _) -> {}, _ -> "");
  }

  private WeakReference<byte[]> preloadExecute() {
    ByteSlice commands = Command.encodeList(List.of(new Command(0, new byte[1])));
    byte[] message =
        new Execute()
            .set(
                new AttemptId(1, 2, 3),
                1,
                LockToken.NONE,
                Mode.LOCK,
                0,
                0,
                0,
                1,
                false,
                false,
                commands)
            .toBytes();
    byte[] buffer = new ByteWriter().writeInt(message.length).writeRaw(message).toByteArray();
    MessageGroup group = new MessageGroup();
    group.reset(buffer);
    group.add(0);
    preloader.preload(group);
    return new WeakReference<>(buffer);
  }
}
