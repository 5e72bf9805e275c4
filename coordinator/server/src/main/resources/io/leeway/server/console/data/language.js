// The little that the console reads from a query's canonical text. The coordinator does the parsing.

/** The same length, with nothing inside selectors that could be mistaken for the query's own words. */
function withoutSelectors(text) {
  const blank = (found) => " ".repeat(found.length);
  return text.replace(/"(\\.|[^"\\])*"/g, blank).replace(/\{.*?\}/g, blank);
}

const ONE_AGGREGATE =
  /^(?:sum|avg|min|max|quantile|topk|bottomk)\((?:[^,()]+, )?(\w+) *\)(?: by \([^()]*\))?(?: [<>]=? \S+)? (?:for|within|width) /;

/** The metric whose unit the value has. Only one aggregate of it, and not a count, is sure to. */
export function measuredMetric(text) {
  return ONE_AGGREGATE.exec(withoutSelectors(text))?.[1];
}

/** Whether a query picks servers by their order, as a max, a quantile or a ranking does. */
export function picksByOrder(text) {
  return /\b(?:max|min|quantile|topk|bottomk)\(/.test(withoutSelectors(text));
}

/** Whether a query has a subquery, or selects ALERTS or what looks like a recorded name. */
export function readsAnswers(text) {
  return /:|\bALERTS\b/.test(withoutSelectors(text));
}

/** The level at which an alert fires. Undefined unless it compares one value with a number. */
export function thresholdOf(text) {
  const [condition] = outsideBrackets(withoutSelectors(text)).split(/ (?:for|within|width) /);
  const found = /^[^<>=]* [<>]=? (-?[\d.]\S*)$/.exec(condition);
  return found && !/ (?:and|or|unless) /.test(condition) ? Number(found[1]) : undefined;
}

/** An answer to "absent" gives the 1 that it would have, which is no value unless it fires. */
export function withoutVoidValue(answer, text) {
  const asksAbsence = () =>
    /\babsent(_over_time)?\(/.test(withoutSelectors(text)) && thresholdOf(text) === undefined;
  if (!answer.alert || answer.alert === "firing" || !asksAbsence()) {
    return answer;
  }
  const { lo, hi, allowed_width, reported, groups, ...rest } = answer;
  return { ...rest, groups: groups?.map((group) => withoutVoidValue(group, text)) };
}

function outsideBrackets(text) {
  const shorter = text.replace(/\([^()]*\)/g, "_");
  return shorter === text ? text : outsideBrackets(shorter);
}

/** Where the amounts after "within" begin and end. */
export function boundPosition(text) {
  const found = /(?<= within )[\d.].*?(?= tolerate | allow | every | without |$)/.exec(
    withoutSelectors(text),
  );
  return found ? [found.index, found.index + found[0].length] : [text.length, text.length];
}

/** The same query with another bound, such as "within 2%". */
export function withBound(text, bound) {
  const [from, until] = boundPosition(text);
  return text.slice(0, from) + bound.replace("within ", "") + text.slice(until);
}
