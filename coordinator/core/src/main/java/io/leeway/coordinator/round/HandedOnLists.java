package io.leeway.coordinator.round;

import io.leeway.coordinator.frame.ListOfRuns;
import io.leeway.coordinator.membership.ZoneLists;
import io.leeway.link.EncodedFrame;
import io.leeway.link.Frame;
import io.leeway.model.membership.UndescribedRuns;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * The frames that hand on the zones' lists of one instant. They name so few runs that they fit a
 * link while a whole fleet enrols, and count the rest. Each is cut and encoded once for all peers.
 */
final class HandedOnLists {
  private record Made(UndescribedRuns whole, long asOfUs, int named, Frame frame) {}

  private final long instantUs;
  private final Map<Integer, Made> byZone = new HashMap<>();

  HandedOnLists(long instantUs) {
    this.instantUs = instantUs;
  }

  /** Returns a frame for each of some zones that has a list in force. */
  List<Frame> frames(ZoneLists lists, IntPredicate zones) {
    List<Frame> frames = new ArrayList<>();
    int named = 0;
    for (Map.Entry<Integer, UndescribedRuns> list : lists.at(instantUs).entrySet()) {
      int zone = list.getKey();
      if (zones.test(zone)) {
        int most = Math.min(list.getValue().named().size(), UndescribedRuns.roomBeside(named));
        frames.add(frameOf(zone, list.getValue(), Math.min(instantUs, lists.givenUs(zone)), most));
        named += most;
      }
    }
    return frames;
  }

  @SuppressWarnings("ReferenceEquality") // A list that has not changed is the same object.
  private Frame frameOf(int zone, UndescribedRuns whole, long asOfUs, int named) {
    Made made = byZone.get(zone);
    if (made == null || made.whole() != whole || made.asOfUs() != asOfUs || made.named() != named) {
      ListOfRuns list = new ListOfRuns(instantUs, asOfUs, zone, whole.namingAtMost(named));
      made = new Made(whole, asOfUs, named, new EncodedFrame(list));
      byZone.put(zone, made);
    }
    return made.frame();
  }
}
