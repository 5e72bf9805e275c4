// Which queries are on the board. Its address decides; this remembers it while other pages are open.

import { linkTo } from "../ui/route.js";

const KEY = "leeway-board";

/** Each is watched, and each group that is drawn costs a request for its history. */
export const MOST_ON_BOARD = 24;

export const board = {
  ids: () => JSON.parse(sessionStorage.getItem(KEY) ?? "[]"),
  remember: (ids) => sessionStorage.setItem(KEY, JSON.stringify(ids)),
  link: () => linkTo("board", ...board.ids()),
  linkWith: (id) => linkTo("board", ...new Set([...board.ids(), id])),
  linkWithout: (id) => linkTo("board", ...board.ids().filter((other) => other !== id)),
};
