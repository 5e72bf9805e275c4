package io.leeway.fuzz;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Settings;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Member;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.simulation.world.World;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Any entry that can be decoded can be applied, and leaves a catalog that can be handed on. */
final class LogTarget implements Target {
  private static final List<Command> ONE_OF_EACH =
      List.of(
          new Command.Announce("c1", "c1:1", "c1:2"),
          new Command.Announce("c2", "c2:1", "c2:2"),
          new Command.Activate("c1"),
          new Command.Activate("c2"),
          new Command.DeclareMetric(SmallCluster.LOAD),
          new Command.Enrol("a", List.of(member("a1"), member("a2"))),
          new Command.Enrol("b", List.of(member("b1"))),
          new Command.PutQuery("q", Query.parse("sum(load{site=~\"a.*\"}) within 1% every 1s")),
          new Command.PutQuery("r", Query.parse("max(load) within 1")),
          new Command.RestoreQueries(
              9, List.of(new StandingQuery("s", Query.parse("min(load) within 1"), 7, 0, "t"))),
          new Command.DeleteQuery("r"),
          new Command.Configure(Settings.DEFAULT),
          new Command.Retire(List.of("a2")),
          new Command.Measure("c2", List.of(new Command.Measure.Distance(0, 80))),
          new Command.Avoid(1, "c1"),
          new Command.Adopt("c2", "c1", 0),
          new Command.Drain("c2", true),
          new Command.Move("c1", List.of(0, 1)),
          new Command.Evict("c1", "c2", 4, false),
          new Command.Forget("c2"));

  @Override
  public void accept(byte[] input) {
    Reader reader = new Reader();
    try {
      reader.replica.onEntry(1, input);
    } catch (MalformedMessageException refused) {
      return;
    }
    reader.checkSnapshot();
  }

  @Override
  public List<byte[]> seeds() {
    return List.of(entryOfEveryCommand());
  }

  static byte[] entryOfEveryCommand() {
    Reader proposer = new Reader();
    ONE_OF_EACH.forEach(
        command ->
            proposer.replica.submit("k" + ONE_OF_EACH.indexOf(command), command, done -> {}));
    proposer.replica.poll(World.START_US);
    return proposer.appended.get(0);
  }

  private static Member member(String id) {
    return new Member(id, new TreeMap<>(Map.of("site", id.substring(0, 1))));
  }
}
