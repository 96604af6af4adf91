package io.twofold.runtime.process;

import io.netty.util.NetUtil;
import java.net.InetAddress;

/** Classifies host names and address literals. */
public final class Hosts {
  private Hosts() {}

  /** Asks no resolver, because its answer can differ between machines and change later. */
  public static boolean isLoopback(String host) {
    InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
    return address == null ? host.equals("localhost") : address.isLoopbackAddress();
  }
}
