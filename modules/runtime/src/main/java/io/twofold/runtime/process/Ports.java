package io.twofold.runtime.process;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Finds free loopback ports, by binding them briefly. */
public final class Ports {
  public static final String LOOPBACK = "127.0.0.1";
  public static final int RANGE_LENGTH = 200;

  private static final int FIRST_BASE_PORT = 7400;

  /**
   * Some hosts assign ephemeral ports from 16,000 or 16,384 on. An outgoing connection could take
   * such a port while its node restarts.
   */
  private static final int LAST_BASE_PORT = 16_000 - RANGE_LENGTH;

  /** Leaves a few ranges up to {@link #LAST_BASE_PORT} in case the chosen one is in use. */
  private static final int RANDOM_RANGE_COUNT = 36;

  private Ports() {}

  /** Returns the first port of the first free range of 200, below the ephemeral ports. */
  public static int findFreeRange() {
    return findFreeRange(FIRST_BASE_PORT);
  }

  /** Like {@link #findFreeRange()}, but unlikely to return the same range to concurrent callers. */
  public static int findRandomFreeRange() {
    return findRandomFreeRange(new SplittableRandom());
  }

  static int findRandomFreeRange(SplittableRandom random) {
    return findFreeRange(
        FIRST_BASE_PORT + RANGE_LENGTH * random.nextInt(1, RANDOM_RANGE_COUNT + 1));
  }

  private static int findFreeRange(int firstBasePort) {
    for (int basePort = firstBasePort; basePort <= LAST_BASE_PORT; basePort += RANGE_LENGTH) {
      if (IntStream.range(basePort, basePort + RANGE_LENGTH).allMatch(Ports::isFree)) {
        return basePort;
      }
    }
    throw new IllegalArgumentException("found no 200 consecutive free ports; pass --base-port");
  }

  /**
   * Connects to a port. Unlike {@link #isFree}, this cannot make a starting server fail to bind.
   */
  public static boolean isListening(int port) {
    try (Socket _ = new Socket(InetAddress.ofLiteral(LOOPBACK), port)) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  public static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(InetAddress.ofLiteral(LOOPBACK), port));
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
