import io.leeway.agent.Agent;
import io.leeway.agent.Gauge;
import java.io.BufferedReader;
import java.io.InputStreamReader;

/** A guest with the gauge "level", which it sets to each line of standard input. */
public final class Gauged {
  public static void main(String[] args) throws Exception {
    Gauge level = Agent.start(Guest.config(args).gauges("level").build()).gauge("level");
    BufferedReader values = new BufferedReader(new InputStreamReader(System.in));
    values.lines().mapToDouble(Double::parseDouble).forEach(level::set);
  }
}
