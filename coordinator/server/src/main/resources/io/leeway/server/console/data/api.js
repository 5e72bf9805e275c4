// Requests to the coordinator that served the page. URLs are relative, so a proxy may add a prefix.

import { parse } from "./json.js";
import { moment, noteTime } from "./clock.js";

const TOKEN_KEY = "leeway-token";
const TIMEOUT_MS = 8000;
const FLEET_TIMEOUT_MS = 60_000;

/** The API's own refusal, as opposed to a failure to reach it. */
class Refusal extends Error {
  constructor(status, sequence, { code, message, column, pending }) {
    super(message);
    this.status = status;
    this.sequence = sequence;
    this.code = code;
    this.column = column;
    this.pending = pending === true;
  }
}

/** The token lasts as long as the tab. `refused` is true while the coordinator wants another. */
export const token = {
  refused: false,
  get: () => sessionStorage.getItem(TOKEN_KEY),
  set: (value) => sessionStorage.setItem(TOKEN_KEY, value),
  forget: () => sessionStorage.removeItem(TOKEN_KEY),
};

/** Another client has written the thing that the console was about to write. */
export class Conflict extends Error {}

/** A write got no reply. */
export class Unconfirmed extends Error {}

/** For each reply, the sequence of the catalog's writes that came with it. */
const sequences = new WeakMap();

/** What a write names if the user decided on it by looking at this reply. */
export function sequenceOf(reply) {
  return sequences.get(reply);
}

export function queryPath(id, part = "") {
  return `v1/queries/${encodeURIComponent(id)}${part}`;
}

/** Resolves to the response once its headers have come, or rejects with a {@link Refusal}. */
export async function open(method, path, body, signal, headers = {}) {
  const askedAt = moment();
  const response = await fetch(path, {
    method,
    signal,
    headers: token.get() ? { ...headers, Authorization: `Bearer ${token.get()}` } : headers,
    body: body && JSON.stringify(body),
  });
  if (response.headers.has("Leeway-Now-Us")) {
    noteTime(Number(response.headers.get("Leeway-Now-Us")), askedAt);
  }
  const sequence = response.headers.get("Leeway-Sequence");
  token.refused ||= response.status === 401;
  if (!response.ok) {
    const reply = await response.json().catch(() => ({}));
    const error = reply.error ?? { message: `HTTP ${response.status}` };
    throw new Refusal(response.status, sequence, error);
  }
  return response;
}

export async function call(method, path, body, headers) {
  const response = await open(method, path, body, AbortSignal.timeout(TIMEOUT_MS), headers);
  const reply = parse(await response.text());
  sequences.set(reply, response.headers.get("Leeway-Sequence"));
  return reply;
}

/** For a request that waits for the fleet's servers. */
export async function callFleet(method, path, body) {
  const response = await open(method, path, body, AbortSignal.timeout(FLEET_TIMEOUT_MS));
  return parse(await response.text());
}

export function get(path) {
  return call("GET", path);
}

/** Resolves to a thing, or undefined if there is none, and the sequence that a write of it names. */
export async function getForWrite(path) {
  try {
    const thing = await get(path);
    return [thing, sequenceOf(thing)];
  } catch (failure) {
    if (failure.status === 404) {
      return [undefined, failure.sequence];
    }
    throw failure;
  }
}

/** Makes a write, or rejects with a {@link Conflict} if its thing was written after `sequence`. */
export async function write(method, path, body, sequence) {
  try {
    return await call(method, path, body, { "Leeway-After-Sequence": sequence });
  } catch (failure) {
    if (failure.code === "stale_write") {
      throw new Conflict("Someone else has just changed this. Look again before you go on.");
    } else if (!(failure instanceof Refusal)) {
      throw new Unconfirmed("The coordinator did not reply, so the change may still take effect.");
    }
    throw failure;
  }
}

/** What to tell the user of a failed call. */
export function describe(failure) {
  const isExplained = [Refusal, Conflict, Unconfirmed].some((kind) => failure instanceof kind);
  return isExplained ? failure.message : "the coordinator did not reply";
}
