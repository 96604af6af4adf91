/** The stores that hold an archive or the cold tier. Every call blocks, and runs on a worker. */
package io.twofold.objectstore;
