package io.twofold.topology.identity;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.Disk;
import io.twofold.runtime.PeerIdentity;
import io.twofold.topology.ChecksummedFile;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Tells the restores of one backup apart (R20). Each restored directory has a random id, and a
 * founding records those of its founders, which every node that joins it copies. Both are
 * attributes of the handshake. Release 0.6.0 has neither.
 */
final class RestoreIds {
  private static final String OWN_ID_KEY = "restore_id";
  private static final String FOUNDER_IDS_KEY = "founder_restore_ids";
  private static final String SEPARATOR = ",";

  private final ChecksummedFile file;

  RestoreIds(Disk disk) {
    file = new ChecksummedFile(disk, "", "restore-ids");
  }

  /** Blocks. Called by a restore, before any node runs on the directory. */
  void createOwnId() throws IOException {
    String id = HexFormat.of().toHexDigits(new SecureRandom().nextLong(), 12);
    file.write(writer -> writer.writeStringMap(Map.of(OWN_ID_KEY, id)));
  }

  /** Blocks. */
  Map<String, String> readAttributes() throws IOException {
    ByteReader contents = file.read();
    return contents == null ? Map.of() : contents.readStringMap();
  }

  /** Blocks. Stores the ids of a new founding, and returns all attributes. */
  Map<String, String> recordFounders(List<PeerIdentity> founders) throws IOException {
    return storeFounderIds(listValues(founders, OWN_ID_KEY));
  }

  /**
   * Blocks. Stores the ids that {@code members} of one founding present, and returns all
   * attributes.
   */
  Map<String, String> copyFounders(List<PeerIdentity> members) throws IOException {
    return storeFounderIds(listValues(members, FOUNDER_IDS_KEY));
  }

  /**
   * Returns whether {@code member} was founded without the directory that has {@code attributes}.
   */
  static boolean isFoundedWithout(PeerIdentity member, Map<String, String> attributes) {
    String ownId = attributes.get(OWN_ID_KEY);
    List<String> founderIds = listValues(List.of(member), FOUNDER_IDS_KEY);
    return ownId != null && !founderIds.isEmpty() && !founderIds.contains(ownId);
  }

  private Map<String, String> storeFounderIds(List<String> ids) throws IOException {
    Map<String, String> attributes = new TreeMap<>(readAttributes());
    if (!ids.isEmpty()) {
      attributes.put(FOUNDER_IDS_KEY, String.join(SEPARATOR, ids));
      file.write(writer -> writer.writeStringMap(attributes));
    }
    return attributes;
  }

  private static List<String> listValues(List<PeerIdentity> peers, String key) {
    return peers.stream()
        .filter(peer -> peer.attributes().containsKey(key))
        .flatMap(peer -> List.of(peer.attributes().getOrDefault(key, "").split(SEPARATOR)).stream())
        .distinct()
        .toList();
  }
}
