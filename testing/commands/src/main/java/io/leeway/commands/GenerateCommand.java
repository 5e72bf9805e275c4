package io.leeway.commands;

import io.leeway.cli.Exit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "generate",
    description = "Write a built-in workload. The same options give the same one on any machine.",
    sortOptions = false)
final class GenerateCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIR", description = "The folder to write.")
  Path folder;

  @Mixin RecipeOptions recipe;
  @Mixin ShardOption shard;

  @Override
  public Integer call() throws IOException {
    recipe.write(shard.get(), folder);
    return Exit.OK.code();
  }
}
