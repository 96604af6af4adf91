package io.twofold.archive.format;

import io.twofold.raft.LogPosition;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import java.util.List;

/** The manifest of the files of one replica's checkpoint. It is written after their parts. */
public record Base(Summary summary, List<StoredFile> files) implements Message {

  /**
   * A base without its files.
   *
   * @param number counts the bases of the shard
   * @param chainId the chain that holds the entries after {@code position}
   * @param nodeId the uploader. Only its next base can reuse the files.
   */
  public record Summary(long number, long chainId, LogPosition position, int nodeId, long timeMs)
      implements Message {
    public static Summary decode(ByteReader reader) {
      return new Summary(
          reader.readVarint(),
          reader.readVarint(),
          LogPosition.decode(reader),
          reader.readVarintAsInt(),
          reader.readVarint());
    }

    @Override
    public void encode(ByteWriter writer) {
      position.encode(writer.writeVarint(number).writeVarint(chainId));
      writer.writeVarint(nodeId).writeVarint(timeMs);
    }
  }

  /** A file of the storage engine, which is the concatenation of its parts. */
  public record StoredFile(String name, List<Part> parts) implements Message {
    static StoredFile decode(ByteReader reader) {
      return new StoredFile(ObjectCodec.readPathComponent(reader), reader.readList(Part::decode));
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeString(name).writeList(parts, Part::encode);
    }
  }

  /**
   * An object with a range of a file's bytes.
   *
   * @param baseNumber the base that uploaded it
   * @param key derived from the identity of the uploader's file and the range's offset
   * @param checksum CRC-32C
   */
  public record Part(long baseNumber, String key, long byteCount, int checksum) implements Message {
    static Part decode(ByteReader reader) {
      return new Part(
          reader.readVarint(),
          ObjectCodec.readPathComponent(reader),
          reader.readVarint(),
          reader.readInt());
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeVarint(baseNumber).writeString(key).writeVarint(byteCount).writeInt(checksum);
    }
  }

  static Base decode(ByteReader reader) {
    return new Base(Summary.decode(reader), reader.readList(StoredFile::decode));
  }

  public List<Part> listParts() {
    return files.stream().flatMap(file -> file.parts.stream()).toList();
  }

  public long countBytes() {
    return listParts().stream().mapToLong(Part::byteCount).sum();
  }

  @Override
  public void encode(ByteWriter writer) {
    summary.encode(writer);
    writer.writeList(files, StoredFile::encode);
  }
}
