// What is shown is in the address, as #/page/subject, so that it can be bookmarked and passed on.

export const PAGES = { queries: "Queries", traffic: "Traffic", cluster: "Cluster" };

export function currentRoute() {
  const [, page, subject = ""] = location.hash.split("/");
  try {
    return {
      page: Object.hasOwn(PAGES, page) ? page : "queries",
      subject: decodeURIComponent(subject),
    };
  } catch {
    return { page: "queries", subject: "" };
  }
}

export function linkTo(page, subject = "") {
  return subject ? `#/${page}/${encodeURIComponent(subject)}` : `#/${page}`;
}
