// The replicas of the cluster and the links to the stations.

import { getBaseUrls, getResource, sendRequest } from "./api.js";
import { createBadge, createStationLink } from "./dom.js";
import { createLiveTable, createTablePage } from "./live-table.js";
import { getStationName } from "./station-names.js";

const STATUS_TIMEOUT_MS = 900;

const REPLICA_COLUMNS = {
  Replica: (status) => status.id,
  URL: (status) => status.url,
  Role: (status) => createBadge(status.role),
  Readiness: (status) => [createBadge(status.ready ? "READY" : "NOT_READY"), " ", status.detail],
  Term: (status) => status.term,
  Version: (status) => status.networkVersion,
  "Verification mismatches": (status) => status.verificationMismatchCount,
};

const LINK_COLUMNS = {
  Station: (link) => createStationLink(getStationName(link.station), link.station),
  Status: (link) => createBadge(link.status),
  Age: (link) => link.ageMs !== null && `${(link.ageMs / 1000).toFixed(1)} s`,
  Gateways: (link) => link.gateways.join(", "),
};

async function queryReplica(url) {
  try {
    const response = await sendRequest(`${url}/v1/status`, { signal: AbortSignal.timeout(STATUS_TIMEOUT_MS) });
    return { url, role: "UNKNOWN", ...(await response.json()) };
  } catch {
    return { url, role: "UNREACHABLE" };
  }
}

async function loadLinks() {
  // Whole seconds keep healthy links in a stable order.
  const getRank = (link) => (link.status === "FRESH" ? Math.floor(link.ageMs / 1000) : Number.MAX_SAFE_INTEGER);
  return (await getResource("/v1/links")).sort((first, second) => getRank(second) - getRank(first));
}

export function createHealthPage() {
  return createTablePage("link", [
    createLiveTable("Replicas", REPLICA_COLUMNS, () => Promise.all(getBaseUrls().map(queryReplica))),
    createLiveTable("Station links, oldest first", LINK_COLUMNS, loadLinks),
  ]);
}
