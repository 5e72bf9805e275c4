package io.leeway.cli;

import io.leeway.coordinator.allocation.Allocator;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Finds an allocator by name: the built-in one, or one from an extension. */
record AllocatorConverter(List<Extension> extensions) implements ITypeConverter<Allocator> {
  @Override
  public Allocator convert(String name) {
    List<Allocator> known = new ArrayList<>(List.of(Allocator.POOLED));
    extensions.forEach(extension -> known.addAll(extension.allocators()));
    return known.stream()
        .filter(allocator -> allocator.id().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(
            () ->
                new TypeConversionException(
                    "expected one of %s but was '%s'".formatted(known, name)));
  }
}
