// Requests to the coordinator that served the page. URLs are relative, so a proxy may add a prefix.

import { parse } from "./json.js";
import { moment, noteTime } from "./clock.js";

const TOKEN_KEY = "leeway-token";
const TIMEOUT_MS = 8000;

/** The API's own refusal, as opposed to a failure to reach it. */
class Refusal extends Error {
  constructor(status, { message, column }) {
    super(message);
    this.status = status;
    this.column = column;
  }
}

/** The token lasts as long as the tab. `refused` is true while the coordinator wants another. */
export const token = {
  refused: false,
  get: () => sessionStorage.getItem(TOKEN_KEY),
  set: (value) => sessionStorage.setItem(TOKEN_KEY, value),
  forget: () => sessionStorage.removeItem(TOKEN_KEY),
};

export function queryPath(id, part = "") {
  return `v1/queries/${encodeURIComponent(id)}${part}`;
}

/** Resolves to the response once its headers have come, or rejects with a {@link Refusal}. */
export async function open(method, path, body, signal) {
  const askedAt = moment();
  const response = await fetch(path, {
    method,
    signal,
    headers: token.get() ? { Authorization: `Bearer ${token.get()}` } : {},
    body: body && JSON.stringify(body),
  });
  if (response.headers.has("Leeway-Now-Us")) {
    noteTime(Number(response.headers.get("Leeway-Now-Us")), askedAt);
  }
  token.refused ||= response.status === 401;
  if (!response.ok) {
    const reply = await response.json().catch(() => ({}));
    throw new Refusal(response.status, reply.error ?? { message: `HTTP ${response.status}` });
  }
  return response;
}

export async function call(method, path, body) {
  const response = await open(method, path, body, AbortSignal.timeout(TIMEOUT_MS));
  return parse(await response.text());
}

export function get(path) {
  return call("GET", path);
}

/** What to tell the user of a failed call. */
export function describe(failure) {
  return failure instanceof Refusal ? failure.message : "the coordinator did not reply";
}
