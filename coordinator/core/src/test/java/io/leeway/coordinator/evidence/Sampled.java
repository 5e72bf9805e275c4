package io.leeway.coordinator.evidence;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.ScriptedRelay;
import io.leeway.coordinator.answer.Evaluation;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.coordinator.membership.UndescribedMembers;
import io.leeway.link.evidence.Slack;
import io.leeway.link.evidence.UnknownSources;
import io.leeway.link.evidence.Update;
import io.leeway.link.evidence.Updates;
import io.leeway.model.keyed.Combiner;
import io.leeway.model.keyed.Listing;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberMetrics;
import io.leeway.model.roster.MemberSetCache;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.RosterScanner;
import io.leeway.model.roster.Zone;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.datagram.Limits;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.RowCodec;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A made-up fleet with one gauge, in zones that a few coordinators own. Each zone's relay claims an
 * interval around the truth. Values are multiples of 1/256, so brute force in doubles is exact.
 */
final class Sampled {
  private static final Metric METRIC = new Metric("m", "", -1_000, 1_000, 1);
  private static final double STEP = 1 / 256.0;
  private static final int COORDINATORS = 4;

  /** A member with no evidence has a true value all the same. */
  record Server(String id, double value, @Nullable Range evidence) {}

  final List<Server> servers = new ArrayList<>();
  private final Map<String, Server> byId = new HashMap<>();
  private final Random random;
  private final BitSet silentZones = new BitSet();
  private Roster roster = Roster.EMPTY.withMetric(1, METRIC);

  Sampled(Random random, boolean someMissing) {
    this.random = random;
    // Sometimes whole units and few of them, for ties and for values on a threshold.
    double step = random.nextBoolean() ? STEP : 1;
    long span = random.nextBoolean() ? (long) (METRIC.max() / step) : 4;
    long least = random.nextBoolean() ? -span : 1;
    int size = 1 + random.nextInt(random.nextBoolean() ? 2 : 60);
    for (int zone = 0, zones = 1 + random.nextInt(6); zone < zones; zone++) {
      silentZones.set(zone, someMissing && random.nextInt(6) == 0);
      boolean hasLimits = random.nextBoolean();
      List<Member> members = new ArrayList<>();
      for (int left = 1 + random.nextInt(size); left > 0; left--) {
        double value = step * random.nextLong(least, span + 1);
        boolean isMissing = silentZones.get(zone) || (someMissing && random.nextInt(5) == 0);
        Server server = new Server("s" + servers.size(), value, isMissing ? null : around(value));
        servers.add(server);
        byId.put(server.id(), server);
        Limits limits =
            hasLimits && random.nextBoolean()
                ? Limits.of(Map.of("m", Math.min(METRIC.max(), value + 1)))
                : Limits.NONE;
        members.add(
            new Member(server.id(), new TreeMap<>(), limits, MemberMetrics.ANY.withInputs(false)));
      }
      roster = roster.withZone(2 + zone, zone, "z" + zone, members);
    }
  }

  List<Double> values() {
    return servers.stream().map(Server::value).toList();
  }

  List<Double> reportedValues() {
    return servers.stream().filter(server -> server.evidence() != null).map(Server::value).toList();
  }

  /** Gives exact readings in place of the intervals. */
  void probe() {
    servers.replaceAll(
        server ->
            server.evidence() == null
                ? server
                : new Server(server.id(), server.value(), Range.exactly(server.value())));
    servers.forEach(server -> byId.put(server.id(), server));
  }

  Result answer(Query query, Listing listing) {
    List<TermResult> terms =
        query.expression().terms().stream().map(term -> find(term, listing)).toList();
    return Evaluation.of(query, terms, servers.size(), true, WorkMeter.unlimited()).result();
  }

  /** Deals the zones out to the coordinators, and merges what they send each other. */
  TermResult find(Term asked, Listing listing) {
    ResolvedTerm term =
        new ResolvedTerm(
            asked, new MemberSetCache(asked.selector(), new RosterScanner(Progress.IGNORED)));
    List<LocalEvidence> coordinators =
        Stream.generate(() -> new LocalEvidence(0, roster)).limit(COORDINATORS).toList();
    for (Zone zone : roster.zones()) {
      if (!silentZones.get(zone.number())) {
        coordinators.get(random.nextInt(COORDINATORS)).add(claimsOf(zone, term, listing));
      }
    }
    PartialMerger merger = new PartialMerger(new Summariser());
    OutlierRegistry outliers = new OutlierRegistry();
    for (int sender = 0; sender < COORDINATORS; sender++) {
      List<LocalEvidence.Request> requests =
          List.of(new LocalEvidence.Request(term, listing, false, 0));
      WireWriter out = new WireWriter();
      requireNonNull(
              coordinators
                  .get(sender)
                  .amend(requests, outliers, FailureListener.RETHROW, Progress.IGNORED))
          .write(out);
      merger.add(
          "c" + sender,
          WireReader.decode(ByteBuffer.wrap(out.toBytes()), Partial::read)
              .decodedBy(new SummaryReader()));
    }
    merger.choose(roster.version(), (coordinator, zone) -> true, null);
    return new TermResults(
            0,
            roster,
            roster,
            UndescribedMembers.NONE,
            merger,
            new CommonRanges(outliers),
            Certifier.AbsentZones.SILENT)
        .of(term);
  }

  private Claims claimsOf(Zone zone, ResolvedTerm term, Listing listing) {
    KeyTable keys = new KeyTable();
    Combiner combiner = new Combiner();
    combiner.begin(keys, term.question().combination(), listing);
    BitSet present = new BitSet();
    BitSet unknown = new BitSet();
    for (int source = 0; source < zone.size(); source++) {
      Server server = requireNonNull(byId.get(zone.member(source).id()));
      if (server.evidence() != null) {
        Range part = term.reduction().contributionOf(server.evidence());
        combiner.addServer(keys.numberOf(Key.of(server.id())), part.lo(), part.hi());
      }
      unknown.set(source, server.evidence() == null && random.nextBoolean());
      present.set(source, server.evidence() != null || unknown.get(source));
    }
    ScriptedRelay relay = new ScriptedRelay(roster, zone.number());
    Update update =
        new Update(
            relay.add(term, Slack.NONE),
            Updates.Kind.PROBED,
            combiner.summary(listing),
            unknown.isEmpty()
                ? List.of()
                : List.of(new UnknownSources(Unknown.INPUT_FAILED, Positions.of(unknown))),
            Double.NaN,
            RowCodec.MOST_BITS);
    return relay.session.apply(relay.digest(0, true, present, List.of(), update));
  }

  private Range around(double value) {
    long reach = 1L << random.nextInt(20);
    return new Range(
        Math.max(METRIC.min(), value - STEP * random.nextLong(reach)),
        Math.min(METRIC.max(), value + STEP * random.nextLong(reach)));
  }
}
