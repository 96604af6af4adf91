package io.twofold.mongodb;

import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import java.util.List;
import java.util.UUID;
import org.bson.BsonBinary;

/**
 * The documents {@code {_id: "guarded/NAME", collectionId, uuid}} in {@link
 * Registration#COLLECTION}. Each precedes the first change to a collection's definition, so that
 * this is undone even if the collection leaves the catalog before it is registered.
 */
record GuardMarkers(MongoConnection connection) {
  static final String PREFIX = "guarded/";
  private static final String COLLECTION_ID = CollectionMarkers.COLLECTION_ID;
  private static final String UUID = "uuid";

  record Marker(String name, int collectionId, BsonBinary uuid) {}

  void addMarker(Marker marker) {
    getMarkers()
        .tryUpdateBelow(
            PREFIX + marker.name,
            marker.collectionId + 1,
            Updates.combine(
                Updates.set(COLLECTION_ID, marker.collectionId), Updates.set(UUID, marker.uuid)));
  }

  void removeMarker(Marker marker) {
    getMarkers()
        .metadata()
        .deleteOne(
            Filters.and(
                Filters.eq(PREFIX + marker.name), Filters.eq(COLLECTION_ID, marker.collectionId)));
  }

  List<Marker> listMarkers() {
    return getMarkers().listMarkers(PREFIX, Filters.empty()).stream()
        .map(
            marker ->
                new Marker(
                    CollectionMarkers.getName(PREFIX, marker),
                    marker.getNumber(COLLECTION_ID).intValue(),
                    marker.getBinary(UUID)))
        .toList();
  }

  private CollectionMarkers getMarkers() {
    return new CollectionMarkers(Registration.getCollection(connection));
  }
}
