package io.twofold.experiments.limits;

import java.util.Map;
import java.util.TreeMap;

/** What the clients of one case have got. Thread-safe. */
final class Tally {
  private final Map<String, Integer> countsByAnswer = new TreeMap<>();
  private final Map<String, Integer> countsByMessage = new TreeMap<>();

  synchronized void addAnswer(String answer, String message) {
    countsByAnswer.merge(answer, 1, Integer::sum);
    if (!message.isEmpty()) {
      countsByMessage.merge(message.replaceAll("\\d+|k{9,}", "N"), 1, Integer::sum);
    }
  }

  synchronized boolean hasAnswer(String answer) {
    return countsByAnswer.containsKey(answer);
  }

  synchronized void printMessages() {
    countsByMessage.forEach((message, count) -> System.out.printf("%8d %.200s%n", count, message));
  }

  @Override
  public synchronized String toString() {
    return countsByAnswer.toString();
  }
}
