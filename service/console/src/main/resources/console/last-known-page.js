// The last committed tags, permits and positions, for an outage. It polls, because without a quorum there are no events.

import { createBadge, createElement, formatConstant, formatTime, updateChildren } from "./dom.js";
import { createLiveTable } from "./live-table.js";
import { createFilters, createNote } from "./page-parts.js";
import { queryEachReplica } from "./replica-status.js";
import { describeCommand, getStationName } from "./station-names.js";
import { createTagWarning, getTagTarget } from "./tag-actions.js";

const POLL_INTERVAL_MS = 3000;
const TIMEOUT_MS = 2500;
const FILTERS = [{ name: "station", label: "Station, to see its switches" }];

const TAG_COLUMNS = {
  Kind: (tag) => createBadge(tag.kind),
  On: getTagTarget,
  Stations: (tag) => tag.stations.map(getStationName).join(", "),
  Owners: (tag) => tag.owners.join(", "),
  Note: (tag) => [createElement("p", { class: "user-text" }, tag.note), createTagWarning(tag)],
  Added: (tag) => formatTime(tag.addedAtWallTimeMs),
};

const PERMIT_COLUMNS = {
  "Last state": (permit) => formatConstant(permit.state),
  Command: describeCommand,
  Holder: (permit) => permit.holder,
  Requested: (permit) => formatTime(permit.issuedAtWallTimeMs),
};

const SWITCH_COLUMNS = {
  Device: (row) => row.device,
  Position: () => "unknown",
  "Last value": ({ lastKnown }) =>
    lastKnown ? `was ${formatConstant(lastKnown.value)}, ${describeAge(lastKnown.ageMs)}` : "never known",
};

function describeAge(ageMs) {
  if (ageMs === null) {
    return "of unknown age";
  }
  return ageMs < 120_000 ? `up to ${Math.ceil(ageMs / 1000)} s old` : `up to ${Math.ceil(ageMs / 60_000)} min old`;
}

/** Returns the latest state of all replicas, or else a problem document. */
async function loadLatestState(station) {
  const query = station ? `?${new URLSearchParams({ station })}` : "";
  const replies = await queryEachReplica(`/v1/last-known-state${query}`, TIMEOUT_MS);
  const states = replies
    .filter((reply) => reply.tags)
    .sort((first, second) => second.incarnation - first.incarnation || second.networkVersion - first.networkVersion);
  return states[0] ?? replies.find((reply) => reply.status) ?? { detail: "No replica responds." };
}

export function createLastKnownPage({ parameters }) {
  let state = {};
  let loadCount = 0;
  const summary = createElement("div", { class: "last-known-summary" });
  const tables = [
    createLiveTable("Last known tags and portable earths", TAG_COLUMNS, () => state.tags),
    createLiveTable("Last known permits", PERMIT_COLUMNS, () => state.permits),
    createLiveTable("Switches", SWITCH_COLUMNS, () => state.switches),
  ];

  async function reloadState() {
    const loadNumber = ++loadCount;
    const reply = await loadLatestState(parameters.get("station")?.trim());
    if (loadNumber !== loadCount) {
      return;
    }
    state = reply;
    updateChildren(
      summary,
      createNote(
        state.tags
          ? `Version ${state.networkVersion} on ${state.replicaId}, ${describeAge(state.ageMs)}. Tags may have been added or removed since, and permits may have ended.`
          : state.detail,
      ),
    );
    for (const table of tables) {
      table.element.hidden = !state.tags || (table === tables.at(-1) && state.switches.length === 0);
      if (state.tags) {
        table.reloadRows();
      }
    }
  }

  const timer = setInterval(reloadState, POLL_INTERVAL_MS);
  reloadState();
  return {
    element: createElement(
      "div",
      { class: "page" },
      createFilters(FILTERS, parameters, reloadState, "change"),
      summary,
      tables.map((table) => table.element),
    ),
    query: { types: "heartbeat" },
    onEvent() {},
    worksWithoutQuorum: true,
    onClose: () => clearInterval(timer),
  };
}
