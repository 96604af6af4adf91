package io.twofold.runtime.system;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Semaphore;

/**
 * The handler of a listening channel that closes connections beyond the limit. A node halts if its
 * storage cannot open a file, so its three ports must leave file descriptors free.
 */
public final class ConnectionLimit extends ChannelInboundHandlerAdapter {
  public static final long MAX_OPEN_FILE_COUNT =
      ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
          .getMaxFileDescriptorCount();

  public static final int MAX_CONNECTIONS_PER_PORT = Math.clamp(MAX_OPEN_FILE_COUNT / 5, 1, 10_000);

  private final Semaphore permits = new Semaphore(MAX_CONNECTIONS_PER_PORT);

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    Channel channel = (Channel) accepted;
    if (permits.tryAcquire()) {
      context.fireChannelRead(channel);
      channel.closeFuture().addListener(_ -> permits.release());
    } else {
      // The only way to close a channel that has no event loop yet.
      channel.unsafe().closeForcibly();
    }
  }
}
