// Server-sent events, read from a fetch because an EventSource cannot send a token.

import { parse } from "./json.js";

/** Yields the name and the JSON of each event, until the stream ends. */
export async function* eventsOf(response) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let unfinished = "";
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    const blocks = (unfinished + chunk.value).split("\n\n");
    unfinished = blocks.pop();
    for (const block of blocks) {
      const lines = block.split("\n");
      const field = (prefix) => lines.find((line) => line.startsWith(prefix))?.slice(prefix.length);
      if (field("data: ")) {
        yield { name: field("event: "), data: parse(field("data: ")) };
      }
    }
  }
}
