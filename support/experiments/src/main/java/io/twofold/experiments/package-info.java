/**
 * Programs that measure one component, for the design journal. {@code bin/experiment} runs them.
 */
@NullMarked
package io.twofold.experiments;

import org.jspecify.annotations.NullMarked;
