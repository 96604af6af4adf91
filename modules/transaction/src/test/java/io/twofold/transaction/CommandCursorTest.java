package io.twofold.transaction;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.runtime.ByteReader;
import io.twofold.transaction.ParticipantRequest.Execute;
import io.twofold.transaction.ParticipantRequest.Mode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommandCursorTest {
  private final byte[] inbox =
      new Execute()
          .set(
              new AttemptId(1, 2, 3),
              1,
              LockToken.NONE,
              Mode.PREPARE,
              0,
              0,
              0,
              100,
              false,
              false,
              Command.encodeList(
                  List.of(createCommand(0, "a"), createCommand(200, ""), createCommand(7, "ccc"))))
          .toBytes();

  private final CommandCursor cursor =
      new CommandCursor()
          .wrap(
              ((Execute) new ParticipantRequest.Decoder().decode(new ByteReader(inbox)))
                  .commands());

  @Test
  void copyKeepsThePositionAndOutlastsTheInbox() {
    CommandCursor copy = cursor.advance().copy();
    Arrays.fill(inbox, (byte) -1);

    assertThat(copy.index()).isEqualTo(1);
    assertThat(readRemaining(copy)).containsExactly("200:", "7:ccc");
    assertThat(readRemaining(copy.rewind())).containsExactly("0:a", "200:", "7:ccc");
  }

  @Test
  void copyPastTheLastCommandCanRewind() {
    CommandCursor copy = cursor.advance().advance().advance().copy();

    assertThat(copy.hasCommand()).isFalse();
    assertThat(readRemaining(copy.rewind())).hasSize(3);
  }

  @Test
  void lookaheadDoesNotMoveItsSource() {
    assertThat(readRemaining(new CommandCursor().moveTo(cursor.advance()).advance()))
        .containsExactly("7:ccc");
    assertThat(readRemaining(cursor)).containsExactly("200:", "7:ccc");
  }

  private static Command createCommand(int operationIndex, String text) {
    return new Command(operationIndex, text.getBytes(UTF_8));
  }

  private static List<String> readRemaining(CommandCursor commands) {
    List<String> texts = new ArrayList<>();
    for (; commands.hasCommand(); commands.advance()) {
      texts.add(
          commands.operationIndex() + ":" + new String(commands.bytes().toByteArray(), UTF_8));
    }
    return texts;
  }
}
