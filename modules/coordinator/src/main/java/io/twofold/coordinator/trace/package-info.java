/** What a gateway and a coordinator report about a sampled request. */
@NullMarked
package io.twofold.coordinator.trace;

import org.jspecify.annotations.NullMarked;
