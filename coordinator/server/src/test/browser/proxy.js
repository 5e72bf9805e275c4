// Stands between the browser and the coordinator, to see what is watched and to withhold things.

import { once } from "node:events";
import { createServer, request } from "node:http";
import { buffer } from "node:stream/consumers";

export class Proxy {
  /** While this is true, streams carry only heartbeats. */
  dropsAnswers = false;

  /** The ids that the latest watch asked for. */
  watched = [];

  #server;

  get url() {
    return `http://127.0.0.1:${this.#server.address().port}`;
  }

  async start(target) {
    this.#server = createServer((asked, response) =>
      this.#pass(target, asked, response).catch(() => response.destroy()),
    );
    await once(this.#server.listen(0, "127.0.0.1"), "listening");
  }

  stop() {
    this.#server?.close();
    this.#server?.closeAllConnections();
  }

  async #pass(target, asked, response) {
    const { method, url, headers } = asked;
    const body = await buffer(asked);
    const isWatch = url === "/v1/watch";
    this.watched = isWatch ? JSON.parse(body).queries : this.watched;
    const onward = request(target + url, { method, headers }).end(body);
    response.on("close", () => onward.destroy());
    const [reply] = await once(onward, "response");
    response.writeHead(reply.statusCode, reply.headers);
    for await (const chunk of reply) {
      const withheld = isWatch && this.dropsAnswers;
      response.write(withheld ? String(chunk).replace(/event: answer\n.*\n\n/g, "") : chunk);
    }
    response.end();
  }
}
