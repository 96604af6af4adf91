/**
 * Converts the records and guards that releases 0.2.0 to 0.4.0 (formats 1 to 3) left in PostgreSQL.
 * Every call blocks, and runs on a worker thread.
 */
@NullMarked
package io.twofold.postgres.migration;

import org.jspecify.annotations.NullMarked;
