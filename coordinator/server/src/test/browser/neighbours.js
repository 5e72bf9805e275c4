// Stands in for the programs around a cluster: every agent's exporter, and an Alertmanager.

import { once } from "node:events";
import { createServer } from "node:http";

export const HOSTILE = "<img src=x onerror=alert(1)>";

const PAGE = `sessions{customer="acme"} 100
sessions{customer="bolt"} 50
sessions{customer="${HOSTILE}"} 10
wait_bucket{le="0.1"} 10
wait_bucket{le="0.5"} 90
wait_bucket{le="+Inf"} 100
${Array.from({ length: 80 }, (_, queue) => `queued{queue="${queue}"} ${queue + 1}`).join("\n")}
`;

/** Resolves to a server with the page at /metrics. Elsewhere it takes alerts, and holds none. */
export async function startNeighbours() {
  const server = createServer(({ url }, response) =>
    response.end(url === "/metrics" ? PAGE : "[]"),
  );
  await once(server.listen(0, "127.0.0.1"), "listening");
  return server;
}
