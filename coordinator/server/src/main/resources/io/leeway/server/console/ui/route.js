// What is shown is in the address, as #/page/subject/..., so that it can be bookmarked and passed on.

export const PAGES = {
  queries: "Queries",
  ask: "Ask",
  alerts: "Alerts",
  board: "Board",
  traffic: "Traffic",
  cluster: "Cluster",
};

export function currentRoute() {
  const [, page, ...subjects] = location.hash.split("/");
  try {
    return {
      page: Object.hasOwn(PAGES, page) ? page : "queries",
      subjects: subjects.filter(Boolean).map(decodeURIComponent),
    };
  } catch {
    return { page: "queries", subjects: [] };
  }
}

export function linkTo(page, ...subjects) {
  return ["#", page, ...subjects.filter(Boolean).map(encodeURIComponent)].join("/");
}
