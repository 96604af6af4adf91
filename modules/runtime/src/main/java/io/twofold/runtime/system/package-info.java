/**
 * The production runtime: event loop threads, files and the shared-memory sync marker.
 *
 * <p>{@link io.twofold.runtime.system.SystemRuntime} assembles them with the peer transport. The
 * thread that owns the sockets also runs the loops, until the {@code LoopScheduler} needs more. A
 * thread wake-up costs as much as dozens of messages, so every hand-over between threads is a
 * batch, and a {@link io.twofold.runtime.system.Pacer} lengthens the batches under load.
 */
@NullMarked
package io.twofold.runtime.system;

import org.jspecify.annotations.NullMarked;
