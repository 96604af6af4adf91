/** What a program needs to run other processes on this machine. Every method may block. */
@NullMarked
package io.twofold.runtime.process;

import org.jspecify.annotations.NullMarked;
