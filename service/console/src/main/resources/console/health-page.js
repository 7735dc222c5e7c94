// The replicas of the cluster and the links to the stations. It polls, because without a quorum there are no events.

import { getResource } from "./api.js";
import { createBadge, createElement, createStationLink, formatDuration, updateChildren } from "./dom.js";
import { createLiveTable, createTablePage } from "./live-table.js";
import { queryReplicas, STATUS_POLL_INTERVAL_MS } from "./replica-status.js";
import { getStationName } from "./station-names.js";
import { createLinkProblems } from "./station-status.js";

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
  Status: (link) => [createBadge(link.status), link.isShadow && [" ", createBadge("UNCHECKED"), " shadow mode"]],
  Age: ({ status, ageMs }) =>
    ageMs !== null && (status === "FRESH" ? `${(ageMs / 1000).toFixed(1)} s` : formatDuration(ageMs)),
  Gateways: (link) => link.gateways.map((id) => (id === link.activeGateway ? `${id} (active)` : id)).join(", "),
  Problems: createLinkProblems,
};

async function loadShadowStations() {
  const setups = await getResource("/v1/commissioning");
  return new Set(setups.filter((setup) => setup.shadow).map((setup) => setup.station));
}

async function loadLinks(shadowStations) {
  const links = await getResource("/v1/links");
  const getRank = (link) => 4 * (link.status !== "FRESH") + 2 * (Object.keys(link.problems).length > 0) + link.isShadow;
  return links
    .map((link) => ({ ...link, isShadow: shadowStations.has(link.station) }))
    .sort((first, second) => getRank(second) - getRank(first));
}

/** Only the leader knows every blocker. */
function createUpgradeNote(statuses) {
  const pending = statuses.filter((status) => status.formatLevel < status.supportedFormatLevel);
  const status = pending.find(({ role }) => role === "LEADER") ?? pending[0];
  return (
    status &&
    createElement(
      "p",
      { class: "note" },
      `An upgrade is pending: the cluster writes format level ${status.formatLevel} of ${status.supportedFormatLevel}, so new features are unavailable.`,
      status.upgradeBlockers.length > 0 && ` It waits for: ${status.upgradeBlockers.join(", ")}.`,
    )
  );
}

/** A log-only voter has no API. It is ready if any replica says so. */
function listLogOnlyVoters(statuses) {
  const members = statuses.flatMap((status) => status.members ?? []).filter((member) => member.isLogOnly);
  return [...new Set(members.map((member) => member.replicaId))].map((id) => ({
    id,
    role: "LOG_ONLY",
    ready: members.some((member) => member.replicaId === id && member.isReady),
  }));
}

export function createHealthPage() {
  const upgradeNote = createElement("div");
  const replicaTable = createLiveTable("Replicas", REPLICA_COLUMNS, async () => {
    const statuses = await queryReplicas();
    updateChildren(upgradeNote, createUpgradeNote(statuses));
    return [...statuses, ...listLogOnlyVoters(statuses)];
  });
  let shadowStations = null;
  const linkTable = createLiveTable("Station links, problems first", LINK_COLUMNS, async () => {
    shadowStations ??= await loadShadowStations();
    return loadLinks(shadowStations);
  });
  linkTable.element.classList.add("if-current");
  const timer = setInterval(replicaTable.reloadRows, STATUS_POLL_INTERVAL_MS);
  replicaTable.reloadRows();
  return {
    ...createTablePage("heartbeat", [linkTable], [upgradeNote, replicaTable.element]),
    worksWithoutQuorum: true,
    onClose: () => clearInterval(timer),
  };
}
