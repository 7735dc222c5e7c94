// Asks each replica for its own status, which it reports even without a quorum.

import { getBaseUrls, sendRequest } from "./api.js";

const STATUS_TIMEOUT_MS = 900;

export const STATUS_POLL_INTERVAL_MS = 1000;

const replicaIdsByUrl = new Map();

/** Returns the reply of each replica with its `url`, or `isUnreachable`. */
export function queryEachReplica(path, timeoutMs) {
  async function queryReplica(url) {
    try {
      const response = await sendRequest(url + path, { signal: AbortSignal.timeout(timeoutMs) });
      return { url, ...(await response.json()) };
    } catch {
      return { url, isUnreachable: true };
    }
  }
  return Promise.all(getBaseUrls().map(queryReplica));
}

export async function queryReplicas() {
  const replies = await queryEachReplica("/v1/status", STATUS_TIMEOUT_MS);
  return replies.map((reply) => {
    const defaults = reply.isUnreachable ? { role: "UNREACHABLE", detail: "no response" } : { role: "UNKNOWN" };
    const status = { id: replicaIdsByUrl.get(reply.url), ...defaults, ...reply };
    replicaIdsByUrl.set(reply.url, status.id);
    return status;
  });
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
