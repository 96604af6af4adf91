package io.twofold.rowstore;

import io.twofold.model.Value;
import io.twofold.replication.ValueCodec;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;

/** A value for the column with a value index of {@link TableLayout}. */
record ColumnValue(int index, Value value) implements Message {
  static ColumnValue decode(ByteReader reader) {
    return new ColumnValue(reader.readVarintAsInt(), ValueCodec.decode(reader));
  }

  static ColumnValue[] decodeArray(ByteReader reader) {
    ColumnValue[] values = new ColumnValue[reader.readVarintAsInt()];
    for (int index = 0; index < values.length; index++) {
      values[index] = decode(reader);
    }
    return values;
  }

  @Override
  public void encode(ByteWriter writer) {
    ValueCodec.encode(value, writer.writeVarint(index));
  }
}
