package io.twofold.runtime.process;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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

  private static final int MAX_RESERVATION_COUNT = 4;

  /** A UDP socket on this port of a range pins it. */
  private static final int PIN_OFFSET = 1;

  /**
   * This process's latest ranges, oldest first. A UDP socket on its first port reserves a range
   * among all processes, and leaves the TCP ports to their servers.
   */
  private static final Queue<DatagramSocket> RESERVATIONS = new ArrayDeque<>();

  private Ports() {}

  /**
   * Keeps every process from finding the range of a killed server, also when no other is free,
   * until the result is closed. Returns null if that fails.
   */
  public static @Nullable DatagramSocket tryPinRange(int port) {
    int basePort = port - Math.floorMod(port - FIRST_BASE_PORT, RANGE_LENGTH);
    try {
      return new DatagramSocket(basePort + PIN_OFFSET, InetAddress.ofLiteral(LOOPBACK));
    } catch (SocketException _) {
      return null;
    }
  }

  private static boolean isPinned(int basePort) {
    try (DatagramSocket pin = tryPinRange(basePort)) {
      return pin == null;
    }
  }

  /** Returns the first port of the first free range of 200, below the ephemeral ports. */
  public static int findFreeRange() {
    List<Integer> basePorts = listBasePorts(FIRST_BASE_PORT);
    try (DatagramSocket reservation = tryReserveRange(basePorts)) {
      return reservation != null ? reservation.getLocalPort() : findFreeRange(basePorts);
    }
  }

  /**
   * Like {@link #findFreeRange()}, but reserves the range until this process has found four more,
   * and beyond that while a server listens on its first port. Other processes get a reserved range
   * only if no other one is free.
   */
  public static int findRandomFreeRange() {
    return findRandomFreeRange(new SplittableRandom());
  }

  static synchronized int findRandomFreeRange(SplittableRandom random) {
    List<Integer> basePorts = new ArrayList<>(listBasePorts(FIRST_BASE_PORT + RANGE_LENGTH));
    basePorts.removeAll(RESERVATIONS.stream().map(DatagramSocket::getLocalPort).toList());
    Collections.shuffle(basePorts, random);
    DatagramSocket reservation = tryReserveRange(basePorts);
    if (reservation == null) {
      return findFreeRange(basePorts);
    }
    RESERVATIONS.add(reservation);
    releaseUnusedRanges();
    return reservation.getLocalPort();
  }

  /** A server that outlives later reservations needs its port again after each restart. */
  private static void releaseUnusedRanges() {
    int excessCount = Math.max(0, RESERVATIONS.size() - MAX_RESERVATION_COUNT);
    for (DatagramSocket reservation : RESERVATIONS.stream().limit(excessCount).toList()) {
      if (!isListening(reservation.getLocalPort())) {
        RESERVATIONS.remove(reservation);
        reservation.close();
      }
    }
  }

  private static List<Integer> listBasePorts(int firstBasePort) {
    return IntStream.iterate(
            firstBasePort, port -> port <= LAST_BASE_PORT, port -> port + RANGE_LENGTH)
        .boxed()
        .toList();
  }

  /** Tests a range only once it is reserved, since the test can make a starting server fail. */
  private static @Nullable DatagramSocket tryReserveRange(List<Integer> basePorts) {
    for (int basePort : basePorts) {
      try {
        DatagramSocket reservation = new DatagramSocket(basePort, InetAddress.ofLiteral(LOOPBACK));
        if (isRangeFree(basePort)) {
          return reservation;
        }
        reservation.close();
      } catch (SocketException _) {
        // Another caller has reserved the range.
      }
    }
    return null;
  }

  static int findFreeRange(List<Integer> basePorts) {
    return basePorts.stream()
        .filter(Ports::isRangeFree)
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "found no 200 consecutive free ports; pass --base-port"));
  }

  private static boolean isRangeFree(int basePort) {
    return !isPinned(basePort)
        && IntStream.range(basePort, basePort + RANGE_LENGTH).allMatch(Ports::isFree);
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
