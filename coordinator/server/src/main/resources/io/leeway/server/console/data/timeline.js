// What the console has heard of one query.

import { nowUs } from "./clock.js";

/** The most that the coordinator gives in one reply. */
export const MOST_POINTS = 10_000;

const MAX_SPIKES = 200;
const MAX_ESTIMATES = 1000;

/** A little more than the longest window of a live chart. */
const RECENT_US = 16 * 60e6;

/** The parameters that ask for as much history as a live chart can show. */
export function recentSpan() {
  return `limit=${MOST_POINTS}&from_us=${Math.max(0, Math.floor(nowUs() - RECENT_US))}`;
}

export class Timeline {
  /** Oldest first, and one for each timestamp. Groups and rankings are too large to keep. */
  answers = [];
  spikes = [];
  estimates = [];

  /** The last answer from the stream. It may have expired. */
  latest = null;

  /** A second answer for the same instant is a better one. An older one is ignored. */
  addAnswer(answer) {
    if (this.latest && answer.timestamp_us < this.latest.timestamp_us) {
      return;
    }
    this.latest = answer;
    this.#merge(this.answers, [{ ...answer, groups: undefined, ranking: undefined }]);
  }

  addHistory(points) {
    this.#merge(points, this.answers);
  }

  addSpike(notice) {
    this.spikes = [...this.spikes, notice].slice(-MAX_SPIKES);
  }

  addEstimate(estimate) {
    this.estimates = [...this.estimates, estimate].slice(-MAX_ESTIMATES);
  }

  /** The newest estimate that follows an answer, if there is one. */
  estimateAfter(answer) {
    return this.estimates.findLast((estimate) => estimate.answer_us === answer.timestamp_us);
  }

  /** The answer that may be shown as current at this time, or null. */
  current(nowUs) {
    return this.latest && nowUs < this.latest.expires_us ? this.latest : null;
  }

  /**
   * Cuts the time since `fromUs` into runs of answers with one status and reason, of which all or
   * none are widened but usable. A time with no current answer is a run whose status is "gap", so
   * the runs cover all of the time. A run keeps its true start, but only its answers since `fromUs`.
   * The gap before the first answer has no start, and so begins at minus infinity.
   */
  stretches(fromUs, nowUs) {
    const stretches = [gap(-Infinity, this.answers[0]?.timestamp_us ?? nowUs)];
    this.answers.forEach((answer, index) => {
      const nextUs = this.answers[index + 1]?.timestamp_us ?? nowUs;
      const untilUs = Math.min(nextUs, answer.expires_us);
      const stretch = extend(stretches, answer, untilUs);
      if (untilUs > fromUs) {
        stretch.answers.push(answer);
      }
      if (untilUs < nextUs) {
        stretches.push(gap(untilUs, nextUs));
      }
    });
    return stretches.filter(({ untilUs }) => untilUs > fromUs);
  }

  /** An earlier version of the query may have asked something else, so its past is dropped. */
  #merge(answers, preferred) {
    const byInstant = new Map([...answers, ...preferred].map((one) => [one.timestamp_us, one]));
    const all = [...byInstant.values()].sort((a, b) => a.timestamp_us - b.timestamp_us);
    const first = all.findLastIndex(({ revision }) => revision !== all.at(-1).revision) + 1;
    this.answers = all.slice(first).slice(-MOST_POINTS);
    if (first > 0) {
      this.spikes = this.spikes.filter(({ revision }) => revision === all[first].revision);
      this.estimates = this.estimates.filter((one) => one.answer_us >= all[first].timestamp_us);
    }
  }
}

function gap(fromUs, untilUs) {
  return { status: "gap", fromUs, untilUs, answers: [] };
}

/** Returns the run that an answer belongs to. One that follows a gap may have begun within it. */
function extend(stretches, answer, untilUs) {
  const { status, reason } = answer;
  const usable = status === "widened" && Boolean(answer.act_on);
  const last = stretches.at(-1);
  if (last.status !== status || last.reason !== reason || last.usable !== usable) {
    const followsGap = last.status === "gap";
    stretches.push({
      status,
      reason,
      usable,
      followsGap,
      fromUs: answer.timestamp_us,
      answers: [],
    });
  }
  return Object.assign(stretches.at(-1), { untilUs });
}
