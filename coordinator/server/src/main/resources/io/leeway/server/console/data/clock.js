// The coordinator's time. The browser's own clock may be minutes out, so it only measures lapses.

const READINGS_KEPT = 5;

let readings = [];

/** A moment on both of the browser's clocks: one can stop during sleep, and the other can step. */
export function moment() {
  return { steadyMs: performance.now(), wallMs: Date.now() };
}

export function elapsedMs(since) {
  return Math.max(performance.now() - since.steadyMs, Date.now() - since.wallMs);
}

/** Notes the time in a reply. Counting from when it was asked for errs on the late side. */
export function noteTime(timeUs, askedAt) {
  readings = [...readings, { timeUs, askedAt }].slice(-READINGS_KEPT);
}

/** The latest that it may be. Before the first reply that is infinity, so nothing is current. */
export function nowUs() {
  return Math.min(...readings.map(({ timeUs, askedAt }) => timeUs + elapsedMs(askedAt) * 1000));
}

export function sleep(ms) {
  return new Promise((resolve) => setTimeout(resolve, ms));
}
