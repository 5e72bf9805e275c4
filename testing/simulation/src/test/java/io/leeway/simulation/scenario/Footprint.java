package io.leeway.simulation.scenario;

import io.leeway.simulation.world.CoordinatorHost;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Measures what a coordinator keeps: one for each object, array element and character. */
final class Footprint {
  private static final Pattern CORE =
      Pattern.compile("io\\.leeway\\.(coordinator|catalog|link|model)\\.");

  private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Deque<Object> waiting = new ArrayDeque<>();
  private long size;

  private Footprint() {}

  static long of(CoordinatorHost host) {
    Footprint footprint = new Footprint();
    footprint.add(host.coordinatorApi());
    while (!footprint.waiting.isEmpty()) {
      footprint.visit(footprint.waiting.remove());
    }
    return footprint.size;
  }

  private void add(@Nullable Object object) {
    size++;
    if (object != null && seen.add(object)) {
      waiting.add(object);
    }
  }

  private void visit(Object object) {
    if (object instanceof Collection<?> items) {
      items.forEach(this::add);
    } else if (object instanceof Map<?, ?> map) {
      map.keySet().forEach(this::add);
      map.values().forEach(this::add);
    } else if (object instanceof Object[] items) {
      Arrays.asList(items).forEach(this::add);
    } else if (object.getClass().isArray()) {
      size += Array.getLength(object);
    } else if (object instanceof String text) {
      size += text.length();
    } else if (object instanceof BitSet bits) {
      size += bits.size() / Long.SIZE;
    } else if (CORE.matcher(object.getClass().getName()).lookingAt()) {
      visitFields(object);
    }
  }

  private void visitFields(Object object) {
    for (Field field : object.getClass().getDeclaredFields()) {
      if (!Modifier.isStatic(field.getModifiers()) && !field.getType().isPrimitive()) {
        try {
          field.setAccessible(true);
          add(field.get(object));
        } catch (IllegalAccessException e) {
          throw new IllegalStateException("the core is on the class path, and so is open", e);
        }
      }
    }
  }
}
