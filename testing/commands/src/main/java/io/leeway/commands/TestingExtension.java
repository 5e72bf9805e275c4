package io.leeway.commands;

import io.leeway.cli.Extension;
import java.util.List;

/** What the {@code leeway} command has in a checkout, beyond what it has in a release. */
public final class TestingExtension implements Extension {
  @Override
  public List<Class<?>> commands() {
    return List.of(
        UpCommand.class,
        SimulateCommand.class,
        ReplayCommand.class,
        TimeBeatsCommand.class,
        RivalsCommand.class,
        BenchCommand.class);
  }
}
