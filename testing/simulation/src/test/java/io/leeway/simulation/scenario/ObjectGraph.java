package io.leeway.simulation.scenario;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The objects that some roots reach, each with what it held when they were walked. */
final class ObjectGraph {
  /** The objects that one refers to, and its own values. */
  private record Contents(List<@Nullable Object> references, List<Object> values) {
    boolean isSame(Contents other) {
      boolean isSame = references.size() == other.references.size();
      for (int index = 0; isSame && index < references.size(); index++) {
        Object one = references.get(index);
        Object another = other.references.get(index);
        isSame = one == another || (isValue(one) && Objects.equals(one, another));
      }
      return isSame && Arrays.deepEquals(values.toArray(), other.values.toArray());
    }
  }

  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          List<Field> fields = new ArrayList<>();
          for (Class<?> each = type; !isOfTheJdk(each); each = each.getSuperclass()) {
            fields.addAll(List.of(each.getDeclaredFields()));
          }
          fields.forEach(field -> field.setAccessible(true));
          return fields;
        }
      };

  private final Map<Object, Contents> contents = new IdentityHashMap<>();
  private final Map<Object, Object> parents = new IdentityHashMap<>();

  /** Walks from some roots, into neither the simulation nor what {@code isBeyond} picks. */
  ObjectGraph(Collection<?> roots, Predicate<Object> isBeyond) {
    Deque<Object> unread = new ArrayDeque<>(roots);
    roots.forEach(root -> parents.put(root, root));
    while (!unread.isEmpty()) {
      Object object = unread.remove();
      Contents held = read(object);
      contents.put(object, held);
      for (Object next : held.references()) {
        if (next != null
            && !parents.containsKey(next)
            && isOfProduct(next)
            && !isBeyond.test(next)) {
          parents.put(next, object);
          unread.add(next);
        }
      }
    }
  }

  boolean has(Object object) {
    return contents.containsKey(object);
  }

  List<Object> all(Predicate<Object> wanted) {
    return contents.keySet().stream().filter(wanted).toList();
  }

  /** Returns the objects that have been written to since they were walked. */
  List<Object> changed() {
    return all(object -> !read(object).isSame(Objects.requireNonNull(contents.get(object))));
  }

  /** Returns the classes of its objects that have static fields, which are roots too. */
  List<Object> classes() {
    return contents.keySet().stream()
        .map(Object::getClass)
        .filter(type -> type.getName().startsWith("io.leeway"))
        .distinct()
        .<Object>map(type -> type)
        .toList();
  }

  /** Names the classes on a shortest way to an object. */
  String pathTo(Object object) {
    Object parent = Objects.requireNonNull(parents.get(object));
    String name = (object instanceof Class<?> type ? type : object.getClass()).getSimpleName();
    return parent == object ? name : pathTo(parent) + " > " + name;
  }

  /** Returns whether an object has a field that may be assigned again. */
  static boolean hasVariables(Object object) {
    return !object.getClass().isArray()
        && FIELDS.get(object.getClass()).stream()
            .anyMatch(field -> (field.getModifiers() & (Modifier.FINAL | Modifier.STATIC)) == 0);
  }

  private static boolean isOfProduct(Object object) {
    String name = object.getClass().getName();
    return !isValue(object)
        && !(object instanceof Class<?>)
        && !name.startsWith("io.leeway.simulation")
        && !name.startsWith("org.slf4j")
        && !name.startsWith("ch.qos");
  }

  private static boolean isValue(@Nullable Object object) {
    return object instanceof String
        || object instanceof Number
        || object instanceof Boolean
        || object instanceof Enum<?>;
  }

  private static boolean isOfTheJdk(Class<?> type) {
    return type.getModule().isNamed();
  }

  /** A class stands for its static fields. The JDK's containers are read by their methods. */
  private static Contents read(Object object) {
    Contents held = new Contents(new ArrayList<>(), new ArrayList<>());
    if (object instanceof Object[] array) {
      held.references().addAll(Arrays.asList(array));
    } else if (object.getClass().isArray()) {
      int length = Array.getLength(object);
      Object copy = Array.newInstance(object.getClass().getComponentType(), length);
      System.arraycopy(object, 0, copy, 0, length);
      held.values().add(copy);
    } else if (object instanceof Class<?> type) {
      readFields(type, null, held);
    } else if (!isOfTheJdk(object.getClass())) {
      readFields(object.getClass(), object, held);
    } else if (object instanceof BitSet bits) {
      held.values().add(bits.toLongArray());
    } else if (object instanceof Collection<?> items) {
      held.references().addAll(items);
    } else if (object instanceof Map<?, ?> map) {
      held.references().addAll(map.keySet());
      held.references().addAll(map.values());
    } else if (object instanceof Optional<?> optional) {
      held.references().add(optional.orElse(null));
    }
    return held;
  }

  private static void readFields(Class<?> type, @Nullable Object object, Contents held) {
    for (Field field : FIELDS.get(type)) {
      if (Modifier.isStatic(field.getModifiers()) == (object == null)) {
        try {
          Object value = field.get(object);
          if (field.getType().isPrimitive()) {
            held.values().add(value);
          } else {
            held.references().add(value);
          }
        } catch (IllegalAccessException e) {
          throw new LinkageError(field.toString(), e);
        }
      }
    }
  }
}
