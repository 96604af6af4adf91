/** Finishes the imports that earlier releases began. */
@NullMarked
package io.twofold.transfer.migration;

import org.jspecify.annotations.NullMarked;
