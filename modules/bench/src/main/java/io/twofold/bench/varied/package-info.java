/**
 * The workload of many shapes, stores and clients, which shows whether a gain of the check-in is
 * general. The generator's threads send, and the clients' threads check the replies.
 */
@NullMarked
package io.twofold.bench.varied;

import org.jspecify.annotations.NullMarked;
