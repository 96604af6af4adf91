/**
 * The node's public ports. Start at {@link io.twofold.server.ApiServer}.
 *
 * <p>Both protocols decode on their I/O threads and call the node through a {@link
 * io.twofold.server.access.Session}, which checks the caller's permission.
 */
@NullMarked
package io.twofold.server;

import org.jspecify.annotations.NullMarked;
