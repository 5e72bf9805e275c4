package io.leeway.coordinator.notice;

import io.leeway.link.Spike;
import java.util.List;

/** A spike, and the keys of the terms whose latest results it goes beyond. */
public record NoticedSpike(Spike spike, List<Long> terms) {}
