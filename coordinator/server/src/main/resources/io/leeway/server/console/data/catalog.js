// The console's copy of the registered queries and metrics. It is read as the coordinator last knew
// it, so that the console still works while the catalog has no quorum.

import { compareNames } from "../ui/format.js";
import { Conflict, describe, get, getForWrite, queryPath, Unconfirmed, write } from "./api.js";
import { elapsedMs, moment } from "./clock.js";
import { measuredMetric } from "./language.js";

/** The list can be a megabyte, so it is read often only while it is known to be out of date. */
const REFRESH_MS = 30_000;
const CATCH_UP_MS = 2000;

/** Whether the coordinators registered a query themselves, to name an alert's servers at fault. */
export function isRanking({ id }) {
  return id.startsWith("servers-of:");
}

export class Catalog {
  /** The users' own, in order of id, and replaced rather than changed. Null until it has been read. */
  queries = null;
  metrics = [];

  /** Why the last reading failed, or null. */
  problem = null;

  #byId = new Map();
  #askedAt = null;
  #behind = true;
  #writes = 0;

  /** The ids of the queries whose last save got no reply. */
  #unconfirmed = new Set();

  query(id) {
    return this.#byId.get(id);
  }

  get rankingCount() {
    return this.#byId.size - (this.queries?.length ?? 0);
  }

  unitOf({ query }) {
    const measured = measuredMetric(query);
    return this.metrics.find(({ name }) => name === measured)?.unit ?? "";
  }

  /** Reads the list again if it is time to. `count` is how many the coordinator last said. */
  maybeRefresh(count) {
    const behind = this.#behind || (count !== undefined && count !== this.#byId.size);
    if (!this.#askedAt || elapsedMs(this.#askedAt) > (behind ? CATCH_UP_MS : REFRESH_MS)) {
      this.#refresh();
    }
  }

  /** Saves a query in place of `seen`, which is the version that the user had, if any. */
  async put(id, fields, seen) {
    const sequence = await this.#confirm(id, seen);
    const saved = await write("PUT", queryPath(id), fields, sequence).catch((failure) => {
      this.#behind ||= failure.pending === true;
      if (failure instanceof Unconfirmed || failure.code === "uncertain") {
        this.#unconfirmed.add(id);
      }
      throw failure;
    });
    this.#unconfirmed.delete(id);
    this.#writes++;
    this.#replace([...this.#without(id), saved]);
    return saved;
  }

  async delete(seen) {
    await write("DELETE", queryPath(seen.id), undefined, await this.#confirm(seen.id, seen));
    this.onDeleted(seen.id);
  }

  onAnswer({ query, revision }) {
    this.#behind ||= revision > (this.query(query)?.revision ?? 0);
  }

  onDeleted(id) {
    this.#writes++;
    this.#replace(this.#without(id));
  }

  /** Resolves to a sequence at which the query was still as the user saw it, or rejects. */
  async #confirm(id, seen) {
    const [current, sequence] = await getForWrite(queryPath(id));
    if (current?.revision === seen?.revision) {
      return sequence;
    }
    this.#writes++;
    this.#replace([...this.#without(id), ...(current ? [current] : [])]);
    const news = current ? this.#changeTo(current, seen) : "someone else has deleted it";
    throw new Conflict(`Nothing was changed, since ${news}. Cancel, and begin again.`);
  }

  #changeTo(current, seen) {
    const other = current.changed_by ?? "someone else";
    const who = this.#unconfirmed.has(current.id)
      ? `your save that got no reply, or ${other},`
      : other;
    if (!seen) {
      return `${who} has created it as ${current.query}`;
    }
    return current.query === seen.query
      ? `${who} has saved it with the same text, and its labels or annotations may differ`
      : `${who} has changed it to ${current.query}`;
  }

  async #refresh() {
    const writesBefore = this.#writes;
    this.#askedAt = moment();
    try {
      const [{ queries }, { metrics }] = await Promise.all([
        get("v1/queries?stale=true"),
        get("v1/metrics?stale=true"),
      ]);
      this.metrics = metrics;
      this.problem = null;
      // A list that was read before a write would undo it on the screen.
      this.#behind = this.#writes !== writesBefore;
      if (!this.#behind) {
        this.#replace(queries);
      }
    } catch (failure) {
      this.problem = describe(failure);
      this.#behind = true;
    }
  }

  #without(id) {
    return [...this.#byId.values()].filter((query) => query.id !== id);
  }

  #replace(queries) {
    this.queries = queries
      .filter((query) => !isRanking(query))
      .sort((a, b) => compareNames(a.id, b.id));
    this.#byId = new Map(queries.map((query) => [query.id, query]));
  }
}
