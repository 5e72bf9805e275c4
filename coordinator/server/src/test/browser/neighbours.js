// Stands in for the programs around a cluster: every agent's exporter, and an Alertmanager.

import { once } from "node:events";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";

export const HOSTILE = "<img src=x onerror=alert(1)>";

const PAGE = `sessions{customer="acme"} 100
sessions{customer="bolt"} 50
sessions{customer="${HOSTILE}"} 10
wait_bucket{le="0.1"} 10
wait_bucket{le="0.5"} 90
wait_bucket{le="+Inf"} 100
${Array.from({ length: 80 }, (_, queue) => `queued{queue="${queue}"} ${queue + 1}`).join("\n")}
`;

/** The last alert of each name that was sent to the Alertmanager. */
export const posted = new Map();

/** Resolves to a server with the page at /metrics. Elsewhere it takes alerts, and lists none. */
export async function startNeighbours() {
  const server = createServer(async (request, response) => {
    if (request.method === "POST") {
      const alerts = await json(request).catch(() => []);
      alerts.forEach((alert) => posted.set(alert.labels.alertname, alert));
    }
    response.end(request.url === "/metrics" ? PAGE : "[]");
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return server;
}
