package io.twofold.runtime;

/**
 * A limit that is not a {@link Setting}: a count of ranges, or the size of a page, batch or budget.
 * Code reads it with {@link EventLoop#getLimit}, so that the simulator can run the branches past it
 * with little data (R26).
 *
 * @param name unique in the project
 * @param smallValue the lowest value under which a workload of small transactions makes progress
 */
public record InternalLimit(String name, int defaultValue, int smallValue) {}
