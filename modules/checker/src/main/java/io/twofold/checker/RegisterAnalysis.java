package io.twofold.checker;

import static io.twofold.checker.Access.ABSENT;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A row or document that is overwritten, deleted and created again.
 *
 * <p>Every writer first reads the value that it replaces, which links the values into chains, one
 * for each lifetime of the key. Absence is not unique: a transaction that finds the key absent is
 * either before or after each lifetime, and it gets a dependency where real time decides which.
 */
final class RegisterAnalysis extends KeyAnalysis {
  /** How many lifetimes on each side of an absent read are compared with it. */
  private static final int LIFETIME_WINDOW = 8;

  private record Observation(Transaction transaction, long value) {}

  private static final class Version {
    final Transaction writer;
    final List<Transaction> readers = new ArrayList<>();
    @Nullable Transaction replacer;
    long nextValue = ABSENT;

    Version(Transaction writer) {
      this.writer = writer;
    }
  }

  /**
   * The key certainly existed at some time before {@code existedBy} and after {@code existedAfter}.
   * A writer whose results have expired starts a chain of its own, which is then part of a
   * lifetime.
   *
   * @param lastWriter the deleter, or the last that is known of a chain that may continue, or null
   */
  private record Lifetime(
      Transaction creator,
      @Nullable Transaction deleter,
      @Nullable Transaction lastWriter,
      long existedBy,
      long existedAfter) {}

  private record Replacement(Transaction writer, long oldValue, long newValue) {}

  private final Map<Long, Version> versions = new LinkedHashMap<>();
  private final List<Replacement> replacements = new ArrayList<>();
  private final List<Observation> reads = new ArrayList<>();
  private final List<Observation> mismatches = new ArrayList<>();
  private final List<Lifetime> lifetimes = new ArrayList<>();

  RegisterAnalysis(String key, DependencyGraph graph, List<Violation> violations) {
    super(key, graph, violations);
  }

  @Override
  void addTransaction(Transaction transaction, List<Access> accesses) {
    Long initialValue = null;
    Long currentValue = null;
    for (Access access : accesses) {
      if (access instanceof Access.RegisterWrite write) {
        currentValue = write.value();
      } else if (access instanceof Access.RegisterMismatch mismatch) {
        mismatches.add(new Observation(transaction, mismatch.value()));
      } else if (access instanceof Access.RegisterRead(_, long value)) {
        if (value == Access.UNKNOWN) {
          initialValue = currentValue == null ? Long.valueOf(value) : initialValue;
        } else if (currentValue == null) {
          initialValue = value;
          currentValue = value;
          reads.add(new Observation(transaction, value));
        } else if (currentValue != value) {
          report(Violation.Kind.INTERNAL_READ, "expected value " + currentValue, transaction);
        }
      }
    }
    if (transaction.isCommitted() && currentValue != null && !currentValue.equals(initialValue)) {
      long oldValue = requireNonNull(initialValue, "a register is read before it is written");
      replacements.add(new Replacement(transaction, oldValue, currentValue));
      if (currentValue != ABSENT) {
        versions.put(currentValue, new Version(transaction));
      }
    }
  }

  @Override
  void analyze() {
    replacements.forEach(this::linkVersion);
    reads.stream().filter(read -> read.value != ABSENT).forEach(this::orderValueRead);
    for (Replacement replacement : replacements) {
      if (replacement.oldValue == ABSENT
          || (replacement.oldValue == Access.UNKNOWN && replacement.newValue != ABSENT)) {
        lifetimes.add(traceLifetime(requireNonNull(versions.get(replacement.newValue))));
      }
    }
    lifetimes.sort(Comparator.comparingLong(Lifetime::existedBy));
    reads.stream().filter(read -> read.value == ABSENT).forEach(this::orderAbsentRead);
    mismatches.forEach(this::checkMismatch);
  }

  /** Returns the writers that may have replaced {@code version} without a result that shows it. */
  private Stream<Transaction> listHiddenReplacers(Version version) {
    return version.replacer != null
        ? Stream.empty()
        : replacements.stream()
            .filter(replacement -> replacement.oldValue == Access.UNKNOWN)
            .map(Replacement::writer)
            .filter(writer -> !writer.equals(version.writer) && !writer.precedes(version.writer));
  }

  private void linkVersion(Replacement replacement) {
    Version replaced = versions.get(replacement.oldValue);
    if (replaced != null && replaced.replacer != null) {
      report(
          Violation.Kind.LOST_WRITE,
          "value " + replacement.oldValue + " was also replaced by " + replaced.replacer,
          replacement.writer);
    } else if (replaced != null) {
      replaced.replacer = replacement.writer;
      replaced.nextValue = replacement.newValue;
    }
  }

  private void orderValueRead(Observation read) {
    Version version = versions.get(read.value);
    if (version == null) {
      report(
          Violation.Kind.DIRTY_READ, "value " + read.value + " is uncommitted", read.transaction);
      return;
    }
    version.readers.add(read.transaction);
    requireOrder(version.writer, read.transaction);
    if (version.replacer != null) {
      requireOrder(read.transaction, version.replacer);
    }
  }

  private Lifetime traceLifetime(Version first) {
    long existedBy = first.writer.completedAt();
    long existedAfter = first.writer.invokedAt();
    Version last = first;
    for (Version version = first; version != null; version = versions.get(version.nextValue)) {
      for (Transaction reader : version.readers) {
        existedBy = Math.min(existedBy, reader.completedAt());
        existedAfter = Math.max(existedAfter, reader.invokedAt());
      }
      last = version;
    }
    Transaction lastWriter =
        listHiddenReplacers(last).findAny().isPresent() ? last.writer : last.replacer;
    return new Lifetime(first.writer, last.replacer, lastWriter, existedBy, existedAfter);
  }

  private void orderAbsentRead(Observation read) {
    Transaction reader = read.transaction;
    int position = countLifetimesBegunBy(reader.invokedAt());
    int end = Math.min(lifetimes.size(), position + LIFETIME_WINDOW);
    for (Lifetime lifetime : lifetimes.subList(Math.max(0, position - LIFETIME_WINDOW), end)) {
      if (lifetime.creator.equals(reader)) {
        continue;
      }
      if (lifetime.lastWriter == null || reader.completedAt() < lifetime.existedAfter) {
        requireOrder(reader, lifetime.creator);
      } else if (lifetime.existedBy < reader.invokedAt()) {
        requireOrder(lifetime.lastWriter, reader);
      }
    }
  }

  private int countLifetimesBegunBy(long time) {
    int low = 0;
    int high = lifetimes.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (lifetimes.get(middle).existedBy < time) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private void checkMismatch(Observation mismatch) {
    Transaction rejected = mismatch.transaction;
    boolean heldThroughout;
    if (mismatch.value == ABSENT) {
      heldThroughout = lifetimes.stream().noneMatch(lifetime -> mayOverlap(lifetime, rejected));
    } else {
      Version version = versions.get(mismatch.value);
      heldThroughout =
          version != null
              && version.writer.precedes(rejected)
              && (version.replacer == null || rejected.precedes(version.replacer))
              && listHiddenReplacers(version).allMatch(rejected::precedes);
    }
    if (heldThroughout) {
      report(Violation.Kind.FALSE_REJECTION, "the value was always " + mismatch.value, rejected);
    }
  }

  private static boolean mayOverlap(Lifetime lifetime, Transaction transaction) {
    return !transaction.precedes(lifetime.creator)
        && (lifetime.deleter == null || !lifetime.deleter.precedes(transaction));
  }
}
