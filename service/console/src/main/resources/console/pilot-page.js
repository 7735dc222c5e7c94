// The results of shadow mode: what would have been refused, by which rule and where, and how fresh each link was.

import { downloadFile, getResource } from "./api.js";
import {
  createBadge,
  createButton,
  createElement,
  createTabs,
  formatConstant,
  formatDuration,
  formatTime,
  updateChildren,
} from "./dom.js";
import { createPoller } from "./live-data.js";
import { COMMAND_COLUMNS, createCursorTable, createLiveTable, createTablePage } from "./live-table.js";
import { createFigures, createFilterQuery, createFilters, createNote, createPageLink } from "./page-parts.js";
import { linkReferences } from "./reasons.js";
import { getStationName } from "./station-names.js";
import { describeMovementCause } from "./switch-history.js";

const POLL_INTERVAL_MS = 3000;

const RULE_COLUMNS = {
  Rule: (row) => formatConstant(row.id),
  "Operations refused": (row) => row.operationCount,
  "Possible trips refused": (row) => row.tripCount,
};

const STATION_COLUMNS = {
  Station: ({ station }) => createPageLink(getStationName(station), "pilot", { tab: "Observations", station }),
  Operations: (row) => row.operations.observedCount,
  Refused: (row) => row.operations.refusedCount,
  "By rule": (row) =>
    Object.entries(row.operations.refusedByRule).map(([code, count]) =>
      createElement("p", {}, `${formatConstant(code)}: ${count}`),
    ),
  "Possible trips": (row) => row.possibleTrips.observedCount,
  Unobserved: (row) => row.unobservedCount,
  "In shadow": (row) => formatDuration(row.shadowMs),
  "Link fresh": formatFreshShare,
  Interruptions: (row) => row.interruptionCount,
};

const OBSERVATION_COLUMNS = {
  Time: (row) => createElement("time", {}, formatTime(row.wallTimeMs)),
  Station: COMMAND_COLUMNS.Station,
  Movement: COMMAND_COLUMNS.Command,
  Cause: describeMovementCause,
  "Would be": (row) => createBadge(row.outcome),
  Reasons: (row) =>
    row.reasons.map((reason) => createElement("p", {}, linkReferences(reason.message, reason.references))),
};

const OBSERVATION_FILTERS = [
  { name: "station", label: "Station" },
  { name: "device", label: "Switch" },
  { name: "outcome", label: "Would be", options: { "": "any", REFUSED: "refused", PERMITTED: "permitted" } },
];

/** Rounds down, so that 100% means no interruption. */
function formatFreshShare({ freshMs, shadowMs }) {
  return `${shadowMs === 0 ? 0 : Math.floor((10_000 * freshMs) / shadowMs) / 100}%`;
}

function listRules({ operations, possibleTrips }) {
  return Object.keys({ ...operations.refusedByRule, ...possibleTrips.refusedByRule })
    .map((id) => ({
      id,
      operationCount: operations.refusedByRule[id] ?? 0,
      tripCount: possibleTrips.refusedByRule[id] ?? 0,
    }))
    .sort((first, second) => second.operationCount - first.operationCount);
}

function createSummary({ total, stations }) {
  if (stations.length === 0) {
    return createNote("No station has been in shadow mode.");
  }
  return [
    createFigures({
      Operations: total.operations.observedCount,
      "Would be refused": total.operations.refusedCount,
      "Of these, overridable": total.operations.overridableCount,
      "Possible trips": total.possibleTrips.observedCount,
      Unobserved: total.unobservedCount,
      "Links fresh": formatFreshShare(total),
    }),
    createElement(
      "p",
      { class: "muted" },
      "A breaker that opens without a relayed command may have tripped, and is counted apart.",
    ),
  ];
}

function createToolbar(tabs, exportFile) {
  return createElement(
    "div",
    { class: "table-title" },
    tabs,
    createElement("div", { class: "actions pager" }, createButton("Export CSV", exportFile)),
  );
}

function createReportPage(tabs) {
  let report = null;
  const summary = createElement("div");
  const rules = createLiveTable("Rules", RULE_COLUMNS, () => listRules(report.total));
  const stations = createLiveTable("Stations", STATION_COLUMNS, () =>
    report.stations.toSorted((first, second) => second.operations.refusedCount - first.operations.refusedCount),
  );
  const poller = createPoller(async () => {
    report = await getResource("/v1/pilot-report");
    updateChildren(summary, createSummary(report));
    await Promise.all([rules.reloadRows(), stations.reloadRows()]);
  }, POLL_INTERVAL_MS);
  const toolbar = createToolbar(tabs, () => downloadFile("/v1/pilot-export", "pilot-report.csv"));
  return {
    element: createElement("div", { class: "page" }, toolbar, summary, rules.element, stations.element),
    query: { types: "heartbeat" },
    onEvent: poller.poll,
  };
}

function createObservationsPage(tabs, parameters) {
  const createQuery = () => createFilterQuery(OBSERVATION_FILTERS, parameters);
  const table = createCursorTable(
    "Observations",
    OBSERVATION_COLUMNS,
    "/v1/observations",
    (page) => page.observations,
    createQuery,
  );
  return createTablePage(
    "heartbeat",
    [table],
    [
      createToolbar(tabs, () => downloadFile(`/v1/observation-export?${createQuery()}`, "observations.csv")),
      createFilters(OBSERVATION_FILTERS, parameters, table.showFirstPage, "change"),
    ],
  );
}

export function createPilotPage({ parameters }) {
  const tabs = createTabs(["Pilot report", "Observations"], parameters);
  return (tabs.selectedName === "Observations" ? createObservationsPage : createReportPage)(tabs.element, parameters);
}
