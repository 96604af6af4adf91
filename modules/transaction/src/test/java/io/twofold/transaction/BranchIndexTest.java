package io.twofold.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.transaction.lock.Hold;
import java.util.LinkedHashMap;
import java.util.Random;
import java.util.SequencedMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BranchIndexTest {
  private static final class EmptyBranch extends Branch {
    @Override
    protected boolean isWriting(Hold hold) {
      return false;
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 30, 300})
  void agreesWithAnOrderedMap(int sequenceCount) {
    Random random = new Random(sequenceCount);
    BranchIndex<EmptyBranch> index = new BranchIndex<>(LockToken.getFirst(3));
    SequencedMap<AttemptId, EmptyBranch> expected = new LinkedHashMap<>();
    for (int step = 0; step < 20_000; step++) {
      AttemptId id =
          new AttemptId(random.nextInt(2), random.nextInt(2), random.nextInt(sequenceCount));
      EmptyBranch branch = expected.get(id);
      if (random.nextInt(8) == 0) {
        assertThat(index.findById(id)).isSameAs(branch);
        assertThat(index.getAll()).containsExactlyElementsOf(expected.values());
      } else if (branch == null) {
        branch = new EmptyBranch();
        branch.attach(null, id);
        index.add(branch);
        expected.put(id, branch);
        assertThat(index.findByNumber(branch.number)).isSameAs(branch);
      } else if (random.nextInt(4) == 0) {
        index.renumber(branch);
        expected.putLast(id, branch);
      } else {
        index.remove(branch);
        expected.remove(id);
      }
    }
  }
}
