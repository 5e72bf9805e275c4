package io.leeway.protocol.expression;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.zip.CRC32;

/**
 * Stands for a list of names that is too long for a report. Each of its words has a mark, a width,
 * and digests of that width. A longer list gets narrower digests, so it may include a name that it
 * was not made from, but never leaves one out.
 */
public final class NameDigests {
  private static final String MARK = NameSeries.PREFIX + "digests:";
  private static final int WIDEST = 5;
  private static final int PER_WORD = 100;

  /** This is room for every digest of two characters, so any list fits. */
  private static final int MOST_CHARACTERS = 2 * 64 * 64;

  private NameDigests() {}

  public static List<String> wordsOf(List<String> names) {
    int width = Math.max(2, Math.min(WIDEST, MOST_CHARACTERS / Math.max(1, names.size())));
    List<String> digests =
        names.stream().map(name -> digestOf(name, width)).distinct().sorted().toList();
    List<String> words = new ArrayList<>();
    for (int from = 0; from < digests.size(); from += PER_WORD) {
      List<String> some = digests.subList(from, Math.min(from + PER_WORD, digests.size()));
      words.add(MARK + width + String.join("", some));
    }
    return words;
  }

  public static boolean areIn(String word) {
    return word.startsWith(MARK) && word.length() > MARK.length();
  }

  /** Returns whether a word has the digest of a name. */
  public static boolean mayInclude(String word, String name) {
    int width = areIn(word) ? word.charAt(MARK.length()) - '0' : 0;
    if (width < 1 || width > WIDEST) {
      return false;
    }
    String digest = digestOf(name, width);
    for (int at = MARK.length() + 1; at < word.length(); at += width) {
      if (word.startsWith(digest, at)) {
        return true;
      }
    }
    return false;
  }

  private static String digestOf(String name, int width) {
    CRC32 checksum = new CRC32();
    checksum.update(name.getBytes(UTF_8));
    byte[] bytes = ByteBuffer.allocate(Integer.BYTES).putInt((int) checksum.getValue()).array();
    return Base64.getUrlEncoder().encodeToString(bytes).substring(0, width);
  }
}
