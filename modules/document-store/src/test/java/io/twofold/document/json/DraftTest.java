package io.twofold.document.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.runtime.ByteWriter;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DraftTest {
  private static final byte[] ORIGINAL = "{\"a\":[1]}".getBytes(UTF_8);

  private final Draft draft = new Draft(Outline.ofText(ORIGINAL));

  @Test
  void patchIsUnchangedByLaterEdits() {
    List<Edit> edits = List.of(append("2"), append("3"), append("4"), append("5"));
    edits.forEach(draft::tryApply);
    Patch patch = draft.getPatch();
    draft.tryApply(append("6"));
    draft.tryApply(new Edit.Replace("[]".getBytes(UTF_8)));
    assertThat(patch.toBytes()).isEqualTo(Patch.of(edits).toBytes());
    assertThat(draft.getPatch().editCount()).isEqualTo(1);
  }

  @Test
  void onlyEditFollowsThePrefixInAnArrayOfExactSize() {
    draft.tryApply(append("2"));
    EditCursor cursor = new EditCursor().wrap(Patch.of(List.of(new Edit.Delete())));
    cursor.advance();
    draft.tryApply(cursor, new ByteWriter().writeByte(7).writeByte(8));
    assertThat(draft.getPatch().bytes()).containsExactly(7, 8, Edit.Type.DELETE.ordinal());
  }

  @Test
  void editOutsideTheOutlineNeedsTheBodyAndThenSeesEarlierEdits() {
    Edit assign = new Edit.Assign("/a/1", "30".getBytes(UTF_8));
    assertThat(draft.tryApply(append("2"))).isTrue();
    assertThat(draft.tryApply(assign)).isFalse();
    draft.loadBody(new JsonTree(ORIGINAL));
    assertThat(draft.tryApply(assign)).isTrue();
    assertThat(draft.read("")).asString(UTF_8).isEqualTo("{\"a\":[1,30]}").hasSize(draft.getSize());
  }

  @Test
  void replacedBodyNeedsNoOriginalAfterItIsUnloaded() {
    draft.tryApply(new Edit.Replace("{\"a\":[]}".getBytes(UTF_8)));
    draft.tryApply(append("2"));
    draft.unloadBody();
    assertThat(draft.read("/a")).asString(UTF_8).isEqualTo("[2]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/a/0/x", "/a/0/x/y", "/a/x", "/a/x/y", "/a/2", "/a/2/x"})
  void editThatDoesNotFitChangesNothing(String path) {
    byte[] value = "7".getBytes(UTF_8);
    draft.loadBody(new JsonTree(ORIGINAL));
    draft.tryApply(append("2"));

    for (Edit edit : List.of(new Edit.Append(path, value), new Edit.Assign(path, value))) {
      assertThatThrownBy(() -> draft.tryApply(edit)).isInstanceOf(EditException.class);
    }

    draft.tryApply(append("3"));
    assertThat(draft.read(""))
        .asString(UTF_8)
        .isEqualTo("{\"a\":[1,2,3]}")
        .hasSize(draft.getSize());
    assertThat(draft.getPatch().editCount()).isEqualTo(2);
  }

  private static Edit append(String json) {
    return new Edit.Append("/a", json.getBytes(UTF_8));
  }
}
