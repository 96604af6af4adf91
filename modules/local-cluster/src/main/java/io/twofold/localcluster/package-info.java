/** Runs a cluster as processes on this machine. Methods block the caller's thread. */
@NullMarked
package io.twofold.localcluster;

import org.jspecify.annotations.NullMarked;
