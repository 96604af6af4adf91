/** The object store that holds an archive. Every call blocks, and runs on a worker. */
package io.twofold.archive.store;
