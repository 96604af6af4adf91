package io.twofold.bench.varied;

/** What one operation of a shape does with a row or document. */
enum Access {
  GET(40),
  CHECK(5),
  /** Raises the counter: under escrow in a row, and by an appended element in a document. */
  ADD(30),
  /** Raises the counter by an expression, under an exclusive lock. */
  COMPUTE(10),
  /** Overwrites the note, under an exclusive lock. */
  SET(15);

  /** Its share of the operations of the shapes that write. */
  final int percent;

  Access(int percent) {
    this.percent = percent;
  }

  boolean raisesCounter() {
    return this == ADD || this == COMPUTE;
  }

  static Access ofPercentile(int percentile) {
    int upperBound = 0;
    for (Access access : values()) {
      upperBound += access.percent;
      if (percentile < upperBound) {
        return access;
      }
    }
    throw new IllegalArgumentException("percentile is " + percentile + ", expected under 100");
  }
}
