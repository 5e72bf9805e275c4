// The little that the console reads from a query's canonical text. The coordinator does the parsing.

/** The same length, with nothing inside selectors that could be mistaken for the query's own words. */
function withoutSelectors(text) {
  const blank = (found) => " ".repeat(found.length);
  return text.replace(/"(\\.|[^"\\])*"/g, blank).replace(/\{.*?\}/g, blank);
}

/** The metric whose unit the value has. A count, a product and a ratio have none. */
export function measuredMetric(text) {
  const bare = withoutSelectors(text);
  const hasUnit = !bare.startsWith("count(") && !/[*/]/.test(bare);
  return hasUnit ? /\((?:[^,()]+, )?(\w+)/.exec(bare)?.[1] : undefined;
}

export function isGrouped(text) {
  return withoutSelectors(text).includes(") by (");
}

/** The level at which an alert fires. Undefined for any other query. */
export function thresholdOf(text) {
  const found = /\) [<>]=? (\S+)/.exec(withoutSelectors(text));
  return found ? Number(found[1]) : undefined;
}

/** Where the amounts after "within" begin and end. */
export function boundPosition(text) {
  const found = /(?<= within )[\d.].*?(?= tolerate | every |$)/.exec(withoutSelectors(text));
  return found ? [found.index, found.index + found[0].length] : [text.length, text.length];
}

/** The same query with another bound, such as "within 2%". */
export function withBound(text, bound) {
  const [from, until] = boundPosition(text);
  return text.slice(0, from) + bound.replace("within ", "") + text.slice(until);
}
