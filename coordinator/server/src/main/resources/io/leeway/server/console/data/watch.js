// The console's one stream of answers, which carries only the queries that are on the screen.

import { get, open, queryPath } from "./api.js";
import { elapsedMs, moment, nowUs, sleep } from "./clock.js";
import { eventsOf } from "./events.js";
import { withoutVoidValue } from "./language.js";
import { recentSpan, Timeline } from "./timeline.js";

/** Heartbeats come every 250 ms. Changing streams and a busy page must not look like a loss. */
const SILENCE_MS = 1500;

/** How long a stream may be silent, or its coordinator unhealthy, before another is tried. */
const RETRY_MS = 2500;

/** Scrolling must pause for this long before the stream follows. */
const SETTLE_MS = 120;

/** A watch of no queries is a watch of all, so this stands in when only heartbeats are wanted. */
const NO_QUERY = "(heartbeats only)";

export class Watch {
  #timelines = new Map();
  #withHistory = new Set();
  #wantedKey = "";
  #settling;
  #stream = null;
  #openedAt = moment();
  #heardAt = null;
  #isHealthy = true;
  #startedAt = moment();
  #listener;

  /** The listener has `query(id)`, `onAnswer(answer)` and `onDeleted(id)`. */
  constructor(listener) {
    this.#listener = listener;
    this.#reopen();
    document.addEventListener("visibilitychange", () => this.#onVisibilityChange());
  }

  /** One of "connecting", "live" and "lost". */
  get state() {
    if (this.silentMs >= SILENCE_MS) {
      return "lost";
    }
    return this.#heardAt ? "live" : "connecting";
  }

  get silentMs() {
    return elapsedMs(this.#heardAt ?? this.#startedAt);
  }

  timeline(id) {
    return this.#timelines.get(id) ?? new Timeline();
  }

  /** The timeline, to which the answers from before it was watched are soon added. */
  withHistory(id) {
    if (this.state === "live" && this.#timelines.has(id) && !this.#withHistory.has(id)) {
      this.#fetchHistory(id);
    }
    return this.timeline(id);
  }

  /** The answer that may be shown for the next `forMs`, or null. An earlier version's may not. */
  current(timeline, forMs) {
    const answer = this.state === "live" ? timeline.current(nowUs() + forMs * 1000) : null;
    const query = answer && this.#listener.query(answer.query);
    if (!query) {
      return answer;
    }
    return answer.revision < query.revision ? null : withoutVoidValue(answer, query.query);
  }

  /** Says which queries are on the screen. It must be called often, as it also mends the stream. */
  follow(ids) {
    const key = JSON.stringify([...new Set(ids)].sort());
    if (key !== this.#wantedKey) {
      this.#wantedKey = key;
      clearTimeout(this.#settling);
      this.#settling = setTimeout(() => this.#change(ids), SETTLE_MS);
    } else if (
      (this.state === "lost" || !this.#isHealthy) &&
      elapsedMs(this.#openedAt) > RETRY_MS
    ) {
      this.#withHistory.clear();
      this.#reopen();
    }
  }

  #change(ids) {
    this.#timelines = new Map(ids.map((id) => [id, this.timeline(id)]));
    this.#withHistory = new Set(ids.filter((id) => this.#withHistory.has(id)));
    this.#reopen();
  }

  /** A browser gives all tabs together six connections to a host, so a hidden tab keeps none. */
  #onVisibilityChange() {
    this.#heardAt = null;
    this.#startedAt = moment();
    this.#withHistory.clear();
    this.#reopen();
  }

  #reopen() {
    this.#stream?.abort();
    this.#stream = new AbortController();
    this.#openedAt = moment();
    if (!document.hidden) {
      // Whatever ends a stream, the silence that follows shows it and brings on another try.
      this.#read(this.#stream.signal).catch(() => {});
    }
  }

  async #read(signal) {
    const ids = [...this.#timelines.keys()];
    const queries = ids.length > 0 ? ids : [NO_QUERY];
    const response = await open("POST", "v1/watch", { queries }, signal);
    for await (const { name, data } of eventsOf(response)) {
      this.#onEvent(name, data);
    }
  }

  async #fetchHistory(id) {
    this.#withHistory.add(id);
    try {
      const { answers } = await get(queryPath(id, `/history?stale=true&${recentSpan()}`));
      this.timeline(id).addHistory(answers);
    } catch {
      await sleep(RETRY_MS);
      this.#withHistory.delete(id);
    }
  }

  #onEvent(name, data) {
    if (name === "heartbeat") {
      this.#heardAt = moment();
      this.#isHealthy = data.healthy;
    } else if (name === "answer") {
      this.timeline(data.query).addAnswer(data);
      this.#listener.onAnswer(data);
    } else if (name === "estimate") {
      this.timeline(data.query).addEstimate(data);
    } else if (name === "notice") {
      this.timeline(data.query).addSpike(data);
    } else if (name === "deleted") {
      this.timeline(data.query).latest = null;
      this.#listener.onDeleted(data.query);
    }
  }
}
