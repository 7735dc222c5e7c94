// Asks each replica for its own status, which it reports even without a quorum.

import { getBaseUrls, sendRequest } from "./api.js";

const STATUS_TIMEOUT_MS = 900;

export const STATUS_POLL_INTERVAL_MS = 1000;

const replicaIdsByUrl = new Map();

async function queryReplica(url) {
  try {
    const response = await sendRequest(`${url}/v1/status`, { signal: AbortSignal.timeout(STATUS_TIMEOUT_MS) });
    const status = { url, id: replicaIdsByUrl.get(url), role: "UNKNOWN", ...(await response.json()) };
    replicaIdsByUrl.set(url, status.id);
    return status;
  } catch {
    return { url, id: replicaIdsByUrl.get(url), role: "UNREACHABLE", detail: "no response" };
  }
}

export function queryReplicas() {
  return Promise.all(getBaseUrls().map(queryReplica));
}

/** Returns why there is no current data. */
export async function diagnoseOutage() {
  const statuses = await queryReplicas();
  if (statuses.every((status) => status.role === "UNREACHABLE")) {
    return "No replica responds to this browser. Check its network connection.";
  }
  return statuses.some((status) => status.ready)
    ? "Reconnecting…"
    : statuses.map(({ id, url, detail }) => `${id ?? url}: ${detail}`).join(" · ");
}
