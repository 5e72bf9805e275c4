package io.leeway.daemon.fuzz;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.util.function.DoubleBinaryOperator;

/**
 * An exact fraction, or else a NaN or an infinity. The last three have a denominator of zero, and
 * their numerator is their sign.
 */
record Real(BigInteger numerator, BigInteger denominator) {
  static final Real ZERO = of(0);
  static final Real ONE = of(1);

  Real {
    BigInteger divisor = numerator.gcd(denominator).max(BigInteger.ONE);
    divisor = denominator.signum() < 0 ? divisor.negate() : divisor;
    numerator = numerator.divide(divisor);
    denominator = denominator.divide(divisor);
  }

  static Real of(double value) {
    return Double.isFinite(value)
        ? of(new BigDecimal(value))
        : new Real(BigInteger.valueOf((long) Math.signum(value)), BigInteger.ZERO);
  }

  private static Real of(BigDecimal value) {
    BigDecimal scaled = value.setScale(Math.max(0, value.scale()));
    return new Real(scaled.unscaledValue(), BigInteger.TEN.pow(scaled.scale()));
  }

  boolean isFinite() {
    return denominator.signum() != 0;
  }

  boolean isNaN() {
    return !isFinite() && numerator.signum() == 0;
  }

  Real plus(Real other) {
    if (!isFinite() || !other.isFinite()) {
      return bySigns(other, Double::sum);
    }
    return new Real(
        numerator.multiply(other.denominator).add(other.numerator.multiply(denominator)),
        denominator.multiply(other.denominator));
  }

  Real minus(Real other) {
    return plus(other.negated());
  }

  Real negated() {
    return new Real(numerator.negate(), denominator);
  }

  Real times(Real other) {
    return new Real(numerator.multiply(other.numerator), denominator.multiply(other.denominator));
  }

  /** Divides, and takes a divisor of zero to be positive. */
  Real dividedBy(Real other) {
    if (!isFinite() || !other.isFinite() || other.equals(ZERO)) {
      return bySigns(other, (left, right) -> left / right);
    }
    return times(new Real(other.denominator, other.numerator));
  }

  Real floor() {
    return isFinite()
        ? new Real(numerator.subtract(numerator.mod(denominator)), denominator)
        : this;
  }

  /** Returns the root, to far more digits than a double has. */
  Real sqrt() {
    if (!isFinite() || numerator.signum() < 0) {
      return of(Math.sqrt(sign()));
    }
    BigDecimal root = new BigDecimal(numerator.multiply(denominator)).sqrt(new MathContext(700));
    return of(root).dividedBy(new Real(denominator, BigInteger.ONE));
  }

  /** Compares as doubles do, so that nothing is below a NaN and a NaN is below nothing. */
  boolean isBelow(Real other) {
    if (!isFinite() || !other.isFinite()) {
      return sign() < other.sign();
    }
    return numerator.multiply(other.denominator).compareTo(other.numerator.multiply(denominator))
        < 0;
  }

  boolean isEqualTo(Real other) {
    return !isNaN() && equals(other);
  }

  @Override
  public String toString() {
    if (!isFinite()) {
      return String.valueOf(sign());
    }
    MathContext digits = new MathContext(25);
    return new BigDecimal(numerator).divide(new BigDecimal(denominator), digits).toString();
  }

  private Real bySigns(Real other, DoubleBinaryOperator operation) {
    return of(operation.applyAsDouble(sign(), other.sign()));
  }

  /** Returns -1, 0 or 1 for a fraction, and the value itself for anything else. */
  private double sign() {
    return (double) numerator.signum() / denominator.signum();
  }
}
