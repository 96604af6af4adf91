/**
 * The entry of client requests into the cluster: validation, routing and decoding of results.
 *
 * <p>A {@link io.twofold.coordinator.gateway.ClientCall} is bound on the caller's thread and runs
 * on an event loop. Its results are decoded by the caller's thread or a worker where possible.
 */
@NullMarked
package io.twofold.coordinator.gateway;

import org.jspecify.annotations.NullMarked;
