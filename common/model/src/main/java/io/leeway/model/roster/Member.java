package io.leeway.model.roster;

import static java.util.Objects.requireNonNull;

import io.leeway.model.metric.Metric;
import io.leeway.model.query.Matcher;
import io.leeway.model.query.Schema;
import io.leeway.model.query.Selector;
import io.leeway.model.query.Term;
import io.leeway.protocol.datagram.Limits;
import io.leeway.protocol.datagram.Names;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/**
 * A source on the roster.
 *
 * @param salt that of the key that it enrolled with, or 0 if that key has none
 */
public record Member(
    String id, SortedMap<String, String> labels, Limits limits, MemberMetrics metrics, long salt) {

  public Member {
    Names.checkText("source id", id);
    labels = MemberLabels.copyOf(labels);
  }

  public Member(String id, SortedMap<String, String> labels, Limits limits, MemberMetrics metrics) {
    this(id, labels, limits, metrics, 0);
  }

  /** Creates a server that may have any gauge, and has no series. */
  public Member(String id, SortedMap<String, String> labels) {
    this(id, labels, Limits.NONE, MemberMetrics.ANY_GAUGES);
  }

  /** Returns a server for which no agent has spoken, as the inventory lists it. */
  public static Member unheard(String id, SortedMap<String, String> labels) {
    return new Member(id, labels, Limits.NONE, MemberMetrics.ANY);
  }

  public Member withMetrics(MemberMetrics others) {
    return new Member(id, labels, limits, others, salt);
  }

  /** Returns this server once its agent has ended, so that it may have any metric. */
  public Member reopened() {
    return withMetrics(metrics.reopened());
  }

  /** Returns the same, unless it may have any metric already. */
  public Member opened() {
    return metrics.open() ? this : reopened();
  }

  /** Gives it these labels. It keeps its others, in order of name, for as long as there is room. */
  public Member withLabels(Map<String, String> others) {
    SortedMap<String, String> both = new TreeMap<>(others);
    labels.forEach(
        (name, value) -> {
          if (both.size() < Names.MAX_LABELS) {
            both.putIfAbsent(name, value);
          }
        });
    return new Member(id, both, limits, metrics, salt);
  }

  /** What is assumed of its value while it is missing: the metric's range, up to its own limit. */
  public Range assumedRange(Metric metric) {
    return metric.assumedRange(limits);
  }

  /** The labels {@code id} and {@code instance} are its id, whatever labels it claims. */
  public String label(String name) {
    return isIdLabel(name) ? id : labels.getOrDefault(name, "");
  }

  public static boolean isIdLabel(String name) {
    return name.equals(Schema.ID) || name.equals(Schema.INSTANCE);
  }

  /** Returns whether both have the same metrics, and labels of the same names. */
  boolean hasSameNamesAs(Member other) {
    return metrics.equals(other.metrics)
        && MemberLabels.copyOf(labels).hasSameNamesAs(MemberLabels.copyOf(other.labels));
  }

  public boolean passes(Matcher test) {
    String value = label(test.label());
    return value.isEmpty() ? test.acceptsAbsent(metrics.inputs()) : test.accepts(value);
  }

  public boolean isSelectedBy(Selector selector) {
    for (Matcher test : selector.matchers()) {
      if (!passes(test)) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether it is a member of the term while it is not in maintenance. */
  public boolean isMemberOf(Term term) {
    return isSelectedBy(term.selector()) && metrics.mayHave(MemberSet.metricOf(term));
  }

  /** Returns whether a term of which it is a member reads its gauge, and none of its series. */
  public boolean givesGaugeTo(Term term) {
    return term.isOfGauge()
        && (!metrics.inputs()
            || (metrics.hasGauge(term.metric())
                && lacking(requireNonNull(term.gaugeLabels())).isEmpty()));
  }

  /** Returns those of some labels that it does not have. */
  public List<String> lacking(List<String> names) {
    return names.stream().filter(name -> label(name).isEmpty()).toList();
  }

  /**
   * Lets a relay notice that an agent is not as it was enrolled, without holding the roster. It
   * covers only what the agent declares, and its salt.
   */
  public Fingerprint fingerprint() {
    WireWriter out = new WireWriter();
    limits.write(out.text(id).labels(labels).flag(metrics.open()).texts(metrics.declared()));
    out.flag(metrics.storedInputsFlag());
    if (salt != 0) {
      out.unsigned(salt);
    }
    return Fingerprint.of(out.toBytes());
  }

  /** Lets a relay tell an agent with other labels from one with only other gauges or limits. */
  public long fingerprintOfLabels() {
    CRC32C checksum = new CRC32C();
    checksum.update(new WireWriter().labels(labels).toBytes());
    return checksum.getValue();
  }

  public void write(WireWriter out) {
    limits.write(out.text(id).labels(labels));
    metrics.write(out);
    out.unsigned(salt);
  }

  public static Member read(WireReader in) {
    return in.helper(MemberReader.class, MemberReader::new).read(in);
  }
}
