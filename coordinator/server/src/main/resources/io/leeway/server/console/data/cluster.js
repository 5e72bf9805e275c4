// The cluster's status and the coordinator's traffic, each read again and again.

import { get } from "./api.js";
import { elapsedMs, moment, nowUs, sleep } from "./clock.js";

const RETRY_MS = 1000;

/** Each reading has the coordinator survey its peers. */
const STATUS_EVERY_MS = 2000;

const OVERDUE_MS = 1500;

const SAMPLES_KEPT = 500;

/** Traffic comes in a burst after each beat. Samples taken this long after it hold whole bursts. */
const QUIET_US = 900_000;

/** A rate is taken over this many beats, to even out orders and probes. */
const BEATS_IN_RATE = 3;

/** The messages a second that leases alone cost the sources: one each for every beat. */
export function floorOf(rate) {
  return (rate.sources * 1e6) / rate.beatUs;
}

/** The task resolves to the wait before it is run again. */
async function repeat(task) {
  for (;;) {
    await sleep(await task());
  }
}

export class Cluster {
  /** The last status that was read, however long ago. */
  lastStatus = null;

  /** Each has `timeUs`, `sources`, `beatUs`, and `messages`, `reports` and `bytes` a second. */
  rates = [];

  /** How often streaming would send for each source. Leeway cannot see that, so the user says. */
  changesPerSecond = 5;

  #totals = [];
  #statusAskedAt = null;
  #status = null;
  #statusReadAt = null;
  #rate = null;

  /** The last status, or null if a later try has failed, or was not made since the tab slept. */
  get status() {
    const idleMs =
      this.#status &&
      elapsedMs(this.#statusReadAt) - (this.#statusAskedAt ? elapsedMs(this.#statusAskedAt) : 0);
    return idleMs > STATUS_EVERY_MS + OVERDUE_MS ? null : this.#status;
  }

  /** The last of the `rates`, or null if the last sample gave none or is old. */
  get rate() {
    const rate = this.#rate;
    return rate && nowUs() - rate.timeUs < BEATS_IN_RATE * rate.beatUs ? rate : null;
  }

  /** Whether the next status is so late that the last no longer shows that anything is well. */
  get isOverdue() {
    return this.#statusAskedAt !== null && elapsedMs(this.#statusAskedAt) > OVERDUE_MS;
  }

  start() {
    repeat(() => this.#readStatus());
    repeat(() => this.#sampleTraffic());
  }

  /** What streaming would send each second in place of this traffic. */
  streaming(rate) {
    return rate.sources * this.changesPerSecond;
  }

  async #readStatus() {
    this.#statusAskedAt = moment();
    this.#status = await get("v1/status").catch(() => null);
    this.#statusReadAt = moment();
    this.#statusAskedAt = null;
    this.lastStatus = this.status ?? this.lastStatus;
    return this.status ? STATUS_EVERY_MS : RETRY_MS;
  }

  async #sampleTraffic() {
    try {
      const totals = await get("v1/traffic");
      this.#addTotals(totals);
      return (totals.beat_us - ((nowUs() - QUIET_US) % totals.beat_us)) / 1000;
    } catch {
      this.#rate = null;
      this.#totals = [];
      return RETRY_MS;
    }
  }

  /** Totals of another set of zones, or from before a restart, do not make a rate with these. */
  #addTotals(last) {
    const beatOf = (totals) => Math.floor(totals.now_us / totals.beat_us);
    const comparable = (earlier) =>
      earlier.zones === last.zones &&
      earlier.messages <= last.messages &&
      earlier.now_us % earlier.beat_us > QUIET_US / 2 &&
      beatOf(earlier) < beatOf(last);
    this.#totals = [...this.#totals.filter(comparable).slice(-BEATS_IN_RATE), last];
    const first = this.#totals[0];
    this.#rate = null;
    if (first !== last) {
      const seconds = ((beatOf(last) - beatOf(first)) * last.beat_us) / 1e6;
      const perSecond = (counter) => (last[counter] - first[counter]) / seconds;
      this.#rate = {
        timeUs: last.now_us,
        sources: last.sources,
        beatUs: last.beat_us,
        messages: perSecond("messages"),
        reports: perSecond("reports"),
        bytes: perSecond("bytes"),
      };
      this.rates = [...this.rates, this.#rate].slice(-SAMPLES_KEPT);
    }
  }
}
