package io.twofold.transaction.lock;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.twofold.model.TransactionError;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Settings;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.transaction.AttemptId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A lock table on a simulated loop, with owners that record what happens to their requests. */
final class LockTableFixture {
  final SimulatedWorld world = new SimulatedWorld(1);
  final EventLoop loop = world.addNode(1, _ -> {}).loop();
  final LockTable table;
  final List<List<Blocker>> startedProbes = new ArrayList<>();
  private int ownerCount;

  LockTableFixture(Settings settings) {
    table =
        new LockTable(
            loop,
            settings,
            Integer.MAX_VALUE,
            new SimpleMeterRegistry(),
            (_, blockers) -> startedProbes.add(blockers),
            key -> new String(key, UTF_8));
  }

  static byte[] toKey(String name) {
    return name.getBytes(UTF_8);
  }

  /** Returns an owner that is younger than all earlier ones. */
  Owner createOwner() {
    return new Owner(++ownerCount);
  }

  /** Returns a new owner that has requested a lock. */
  Owner request(String key, LockMode mode) {
    return request(key, mode, false);
  }

  Owner request(String key, LockMode mode, boolean isCommitting) {
    Owner owner = createOwner();
    owner.isCommitting = isCommitting;
    return owner.request(key, mode);
  }

  final class Owner extends LockOwner {
    long timeoutMs = 10_000;
    boolean isDistributed = true;
    boolean isCommitting;

    /** How long before its arrival a request was sent, by the coordinator's clock. */
    long stepAgeMs;

    /** The locks that it preclaims whenever it begins to wait. */
    final Map<String, LockMode> laterKeys = new LinkedHashMap<>();

    boolean isGranted;
    @Nullable TransactionError error;
    private final Contender contender;
    private long deadlineMs;

    Owner(int number) {
      contender = new Contender(new AttemptId(0, 1, number), number);
    }

    Owner request(String key, LockMode mode) {
      deadlineMs = loop.nowMs() + timeoutMs;
      isGranted = table.acquire(this, toKey(key), mode, () -> isGranted = true) != null;
      return this;
    }

    /** Releases all locks and lets the table hand them over. */
    void release() {
      table.releaseAll(this);
      world.runFor(1);
    }

    @Override
    public Contender getContender() {
      return contender;
    }

    @Override
    protected long getStepStartTimeMs() {
      return loop.nowMs() - stepAgeMs;
    }

    @Override
    protected long getLockDeadlineMs() {
      return deadlineMs;
    }

    @Override
    protected boolean isDistributed() {
      return isDistributed;
    }

    @Override
    protected boolean isCommitting() {
      return isCommitting;
    }

    @Override
    protected void preclaimLaterKeys(int maxCount) {
      laterKeys.forEach((key, mode) -> table.preclaim(this, ByteSlice.of(toKey(key)), mode));
    }

    @Override
    public void refuse(TransactionError error) {
      this.error = error;
      table.releaseAll(this);
    }
  }
}
