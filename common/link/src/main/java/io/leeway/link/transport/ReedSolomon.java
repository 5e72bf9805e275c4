package io.leeway.link.transport;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A systematic Reed-Solomon erasure code over GF(256), with a Cauchy matrix (Blömer et al., 1995).
 * Any k rows of a block restore its k data rows. Data rows are numbered from 0, and parity rows
 * from {@link #MAX_DATA_ROWS}.
 */
final class ReedSolomon {
  static final int MAX_DATA_ROWS = 128;
  static final int MAX_PARITY_ROWS = 24;

  private static final int FIELD_SIZE = 256;
  private static final int POLYNOMIAL = 0x11D;
  private static final byte[][] PRODUCTS = new byte[FIELD_SIZE][FIELD_SIZE];
  private static final int[] INVERSES = new int[FIELD_SIZE];

  static {
    for (int a = 0; a < FIELD_SIZE; a++) {
      for (int b = 0; b < FIELD_SIZE; b++) {
        int product = multiply(a, b);
        PRODUCTS[a][b] = (byte) product;
        if (product == 1) {
          INVERSES[a] = b;
        }
      }
    }
  }

  /** A sum of multiples of the missing rows, and its value. */
  private record Equation(byte[] coefficients, byte[] value) {
    Equation times(int factor) {
      Equation product = new Equation(new byte[coefficients.length], new byte[value.length]);
      product.add(factor, this);
      return product;
    }

    void add(int factor, Equation other) {
      addMultiple(coefficients, factor, other.coefficients);
      addMultiple(value, factor, other.value);
    }

    int coefficient(int unknown) {
      return Byte.toUnsignedInt(coefficients[unknown]);
    }
  }

  private ReedSolomon() {}

  static boolean isParityRow(int row) {
    return row >= MAX_DATA_ROWS && row < MAX_DATA_ROWS + MAX_PARITY_ROWS;
  }

  static byte[] parity(List<byte[]> data, int parityRow) {
    byte[] parity = new byte[data.get(0).length];
    for (int row = 0; row < data.size(); row++) {
      addMultiple(parity, coefficient(parityRow, row), data.get(row));
    }
    return parity;
  }

  /** Adds the missing data rows to a map that holds exactly {@code dataRows} rows. */
  static void restore(Map<Integer, byte[]> rows, int dataRows) {
    int[] missing = IntStream.range(0, dataRows).filter(row -> !rows.containsKey(row)).toArray();
    List<Equation> equations = new ArrayList<>();
    rows.forEach(
        (row, bytes) -> {
          if (isParityRow(row)) {
            equations.add(equationOf(row, bytes, rows, missing));
          }
        });
    // Gauss-Jordan elimination. No pivot is zero, since every square part of a Cauchy matrix is
    // invertible.
    for (int unknown = 0; unknown < missing.length; unknown++) {
      Equation pivot = equations.get(unknown);
      pivot = pivot.times(INVERSES[pivot.coefficient(unknown)]);
      for (Equation equation : equations) {
        equation.add(equation.coefficient(unknown), pivot);
      }
      equations.set(unknown, pivot);
    }
    for (int unknown = 0; unknown < missing.length; unknown++) {
      rows.put(missing[unknown], equations.get(unknown).value());
    }
  }

  private static Equation equationOf(
      int parityRow, byte[] parity, Map<Integer, byte[]> rows, int[] missing) {
    byte[] value = parity.clone();
    rows.forEach(
        (row, bytes) -> {
          if (!isParityRow(row)) {
            addMultiple(value, coefficient(parityRow, row), bytes);
          }
        });
    byte[] coefficients = new byte[missing.length];
    for (int unknown = 0; unknown < missing.length; unknown++) {
      coefficients[unknown] = (byte) coefficient(parityRow, missing[unknown]);
    }
    return new Equation(coefficients, value);
  }

  private static int coefficient(int parityRow, int dataRow) {
    return INVERSES[parityRow ^ dataRow];
  }

  /** Addition and subtraction are both exclusive or. */
  private static void addMultiple(byte[] sum, int factor, byte[] term) {
    byte[] products = PRODUCTS[factor];
    for (int i = 0; i < sum.length; i++) {
      sum[i] ^= products[Byte.toUnsignedInt(term[i])];
    }
  }

  private static int multiply(int a, int b) {
    int product = 0;
    int shifted = a;
    for (int rest = b; rest > 0; rest >>= 1) {
      if ((rest & 1) != 0) {
        product ^= shifted;
      }
      shifted <<= 1;
      if (shifted >= FIELD_SIZE) {
        shifted ^= POLYNOMIAL;
      }
    }
    return product;
  }
}
