package io.twofold.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.runtime.Disk;
import io.twofold.runtime.NoSpaceRetry;
import io.twofold.runtime.NodeRuntime;
import io.twofold.runtime.Settings;
import io.twofold.simulation.SimulatedNode;
import io.twofold.simulation.SimulatedWorld;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

class FullDiskStartTest {
  private final SimulatedNode node = new SimulatedWorld(1).addNode(1, _ -> {});
  private int waitCount;

  @Test
  void repairOfADamagedLogWaitsForSpace() throws IOException {
    NodeRuntime runtime = createWaitingRuntime();
    LogRepair.LogOpener opener =
        () -> SharedLog.open(runtime, Settings.DEFAULTS, () -> Redundancy.REPLICATED, () -> 0);
    opener.openLog().close();
    node.disk().flipBit(LogIdentity.PATH, 0);
    node.disk().setCapacityBytes(node.disk().getUsedBytes());

    try (SharedLog log = new LogRepair(runtime).openLog(Redundancy.REPLICATED, opener)) {
      assertThat(log.listGroups()).isEmpty();
    }

    assertThat(waitCount).isEqualTo(1);
  }

  /**
   * Returns the node's runtime with a disk whose space is freed as soon as a start waits for it.
   */
  private NodeRuntime createWaitingRuntime() {
    Disk disk =
        createProxy(
            Disk.class,
            (_, method, arguments) ->
                method.getName().equals("runStartStep")
                    ? runWithRetry((NoSpaceRetry.Step<?>) arguments[0])
                    : invokeMethod(node.disk(), method, arguments));
    return createProxy(
        NodeRuntime.class,
        (_, method, arguments) ->
            method.getName().equals("disk")
                ? disk
                : invokeMethod(node.runtime(), method, arguments));
  }

  private Object runWithRetry(NoSpaceRetry.Step<?> step) throws IOException {
    try {
      return step.run();
    } catch (IOException e) {
      if (!Disk.isNoSpaceError(e)) {
        throw e;
      }
      waitCount++;
      node.disk().setCapacityBytes(Long.MAX_VALUE);
      return step.run();
    }
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static Object invokeMethod(Object target, Method method, Object[] arguments)
      throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw e.getTargetException();
    }
  }
}
