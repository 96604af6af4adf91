package io.twofold.runtime.system;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.util.concurrent.TimeUnit;

/**
 * Delays a connection's frames by half of a round trip in each direction, in order, so that the
 * processes of one machine can emulate distant sites without privileges. TCP sees no delay.
 */
final class EmulatedDelay extends ChannelDuplexHandler {
  private final long delayNs;

  EmulatedDelay(long roundTripMs) {
    this.delayNs = TimeUnit.MILLISECONDS.toNanos(roundTripMs) / 2;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object frame) {
    runDelayed(context, () -> context.fireChannelRead(frame));
  }

  @Override
  public void write(ChannelHandlerContext context, Object frame, ChannelPromise promise) {
    runDelayed(context, () -> context.writeAndFlush(frame, promise));
  }

  private void runDelayed(ChannelHandlerContext context, Runnable task) {
    context.executor().schedule(task, delayNs, TimeUnit.NANOSECONDS);
  }
}
