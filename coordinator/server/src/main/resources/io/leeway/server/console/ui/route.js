// What is shown is in the address, as #/page/subject/..., so that it can be bookmarked and passed on.
// It ends with the charts' window, as in ?window=15m, unless that is the shortest.

export const PAGES = {
  queries: "Queries",
  ask: "Ask",
  alerts: "Alerts",
  history: "History",
  board: "Board",
  traffic: "Traffic",
  cluster: "Cluster",
};

export const WINDOW_MINUTES = [2, 5, 15];

const WINDOW = /\?window=(\d+)m$/;

export function windowMinutes() {
  const minutes = Number(WINDOW.exec(location.hash)?.[1]);
  return WINDOW_MINUTES.includes(minutes) ? minutes : WINDOW_MINUTES[0];
}

export function chooseWindow(minutes) {
  const { page, subjects } = currentRoute();
  location.replace(address(page, subjects, minutes));
}

export function currentRoute() {
  const [, page, ...subjects] = location.hash.replace(WINDOW, "").split("/");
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
  return address(page, subjects, windowMinutes());
}

function address(page, subjects, minutes) {
  const path = ["#", page, ...subjects.filter(Boolean).map(encodeURIComponent)].join("/");
  return minutes === WINDOW_MINUTES[0] ? path : `${path}?window=${minutes}m`;
}
