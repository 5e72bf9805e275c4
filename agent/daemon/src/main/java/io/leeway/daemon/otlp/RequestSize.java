package io.leeway.daemon.otlp;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import java.io.IOException;

/**
 * Counts the parts of one request before they are built, since two bytes can ask for a whole
 * object.
 */
final class RequestSize {
  /** The request would take too much memory. */
  static final class TooLarge extends IOException {
    private static final long serialVersionUID = 1;
  }

  /** A message counts as two parts. This is about what 2 MiB of ordinary data points have. */
  private static final int MAX_PARTS = 500_000;

  private static final int MAX_DEPTH = 64;

  private long parts;

  void countValue() throws TooLarge {
    count(1);
  }

  void countMessage() throws TooLarge {
    count(2);
  }

  /** Counts a whole request in protobuf. */
  void countEncoded(byte[] request, Descriptor type) throws IOException {
    countFields(CodedInputStream.newInstance(request), type, 0);
  }

  private void countFields(CodedInputStream in, Descriptor type, int depth) throws IOException {
    if (depth > MAX_DEPTH) {
      throw new IOException("it is nested too deeply");
    }
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      int before = in.getTotalBytesRead();
      if (field != null
          && field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
          && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        countMessage();
        int outerLimit = in.pushLimit(in.readRawVarint32());
        countFields(in, field.getMessageType(), depth + 1);
        in.popLimit(outerLimit);
      } else {
        in.skipField(tag);
        // Each byte of a packed list may become a long.
        int bytes = in.getTotalBytesRead() - before;
        count(field != null && field.isRepeated() ? 1 + bytes / Long.BYTES : 1);
      }
    }
  }

  private void count(int more) throws TooLarge {
    parts += more;
    if (parts > MAX_PARTS) {
      throw new TooLarge();
    }
  }
}
