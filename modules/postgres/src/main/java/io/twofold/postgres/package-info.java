/**
 * The {@link io.twofold.rowstore.external.RowDatabase} for PostgreSQL 15 and later. Every call
 * blocks, and runs on a worker thread.
 */
@NullMarked
package io.twofold.postgres;

import org.jspecify.annotations.NullMarked;
