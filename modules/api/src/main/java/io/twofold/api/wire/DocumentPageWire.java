package io.twofold.api.wire;

import io.twofold.api.v1.Proto;
import io.twofold.model.Result;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The message {@code DocumentPage}, as a field of {@code Result}. */
final class DocumentPageWire {
  private DocumentPageWire() {}

  static void write(WireWriter writer, Result.Documents page) {
    int pageStart = writer.beginMessage(Proto.Result.DOCUMENT_PAGE_FIELD_NUMBER);
    for (Result.ScannedDocument document : page.documents()) {
      int start = writer.beginMessage(Proto.DocumentPage.DOCUMENTS_FIELD_NUMBER);
      writer.writeString(Proto.ScannedDocument.KEY_FIELD_NUMBER, document.key());
      writer.writeString(Proto.ScannedDocument.JSON_FIELD_NUMBER, document.json());
      writer.endMessage(start);
    }
    writer.writeString(Proto.DocumentPage.CURSOR_FIELD_NUMBER, page.cursor());
    writer.endMessage(pageStart);
  }

  static Result read(WireReader reader) throws IOException {
    List<Result.ScannedDocument> documents = new ArrayList<>();
    String cursor = null;
    int limit = reader.beginMessage();
    for (int field; (field = reader.nextField()) != 0; ) {
      switch (field) {
        case Proto.DocumentPage.DOCUMENTS_FIELD_NUMBER -> documents.add(readDocument(reader));
        case Proto.DocumentPage.CURSOR_FIELD_NUMBER -> cursor = reader.readString();
        default -> reader.skipField();
      }
    }
    reader.endMessage(limit);
    return new Result.Documents(documents, cursor);
  }

  private static Result.ScannedDocument readDocument(WireReader reader) throws IOException {
    String key = "";
    String json = null;
    int limit = reader.beginMessage();
    for (int field; (field = reader.nextField()) != 0; ) {
      switch (field) {
        case Proto.ScannedDocument.KEY_FIELD_NUMBER -> key = reader.readString();
        case Proto.ScannedDocument.JSON_FIELD_NUMBER -> json = reader.readString();
        default -> reader.skipField();
      }
    }
    reader.endMessage(limit);
    return new Result.ScannedDocument(key, json);
  }
}
