/** Reads an archive back, to restore it or to verify it. Every call blocks. */
package io.twofold.archive.restore;
