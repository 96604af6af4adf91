/** A stand-in for RocksDB, with injectable faults. It runs on the simulation's thread. */
@NullMarked
package io.twofold.simulation.engine;

import org.jspecify.annotations.NullMarked;
