package io.twofold.transfer.export;

import com.github.luben.zstd.Zstd;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.compression.CompressionCodecFactory.BytesInputCompressor;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.MessageType;
import org.jspecify.annotations.Nullable;

/** A Parquet file. {@code ParquetWriter} needs Hadoop, so this uses the layer below it. */
final class ParquetFile<T> implements RecordFile<T> {
  private static final long ROW_GROUP_BYTES = 32 << 20;

  private final ParquetLayout<T> layout;
  private final ParquetProperties properties;
  private final ParquetFileWriter writer;
  private @Nullable RowGroup group;

  private enum ZstdCompressor implements BytesInputCompressor {
    INSTANCE;

    @Override
    public BytesInput compress(BytesInput page) throws IOException {
      return BytesInput.from(Zstd.compress(page.toInputStream().readAllBytes(), 1));
    }

    @Override
    public CompressionCodecName getCodecName() {
      return CompressionCodecName.ZSTD;
    }

    @Override
    public void release() {}
  }

  private final class RowGroup {
    final ColumnChunkPageWriteStore pages;
    final ColumnWriteStore columns;
    final RecordConsumer consumer;
    long rowCount;

    RowGroup(MessageType schema) {
      pages =
          new ColumnChunkPageWriteStore(
              ZstdCompressor.INSTANCE,
              schema,
              new HeapByteBufferAllocator(),
              properties.getColumnIndexTruncateLength(),
              true);
      columns = properties.newColumnWriteStore(schema, pages, pages);
      consumer = new ColumnIOFactory().getColumnIO(schema).getRecordWriter(columns);
    }
  }

  ParquetFile(Path path, ParquetLayout<T> layout) throws IOException {
    this.layout = layout;
    this.properties = layout.properties();
    this.writer =
        new ParquetFileWriter(
            new LocalOutputFile(path),
            layout.schema(),
            ParquetFileWriter.Mode.OVERWRITE,
            ROW_GROUP_BYTES,
            0,
            null,
            properties);
    writer.start();
  }

  @Override
  public void writeRecord(T record) throws IOException {
    RowGroup current = group == null ? new RowGroup(layout.schema()) : group;
    // A record that fails leaves its row group incomplete, and the file is then discarded.
    group = null;
    current.consumer.startMessage();
    layout.encoder().accept(record, current.consumer);
    current.consumer.endMessage();
    current.rowCount++;
    if (current.columns.getBufferedSize() >= ROW_GROUP_BYTES) {
      writeGroup(current);
    } else {
      group = current;
    }
  }

  private void writeGroup(RowGroup completed) throws IOException {
    try (ColumnChunkPageWriteStore pages = completed.pages;
        ColumnWriteStore columns = completed.columns) {
      completed.consumer.flush();
      writer.startBlock(completed.rowCount);
      columns.flush();
      pages.flushToFileWriter(writer);
      writer.endBlock();
    }
  }

  @Override
  public long estimateSize() throws IOException {
    return writer.getPos();
  }

  @Override
  public void close() throws IOException {
    try (writer) {
      if (group != null) {
        writeGroup(group);
      }
      writer.end(Map.of());
    }
  }
}
