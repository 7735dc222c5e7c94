// Searches and exports the logged decisions, and searches the movements of switches. The filters are in the URL.

import { downloadFile } from "./api.js";
import { findStationObstacle } from "./authority.js";
import { createBadge, createButton, createElement, createTabs, formatTime } from "./dom.js";
import { COMMAND_COLUMNS, createCursorTable, createTablePage } from "./live-table.js";
import { listCsvParameters, TIME_FILTERS } from "./local-time.js";
import { createOverrideButton } from "./override-actions.js";
import { createFilterQuery, createFilters } from "./page-parts.js";
import { linkReferences } from "./reasons.js";
import { describeMovementCause, listDecisions } from "./switch-history.js";

const EQUIPMENT_FILTERS = [
  { name: "station", label: "Station" },
  { name: "device", label: "Switch" },
];

const DECISION_FILTERS = [
  { name: "user", label: "User" },
  ...EQUIPMENT_FILTERS,
  {
    name: "outcome",
    label: "Decision",
    options: { "": "any", PERMITTED: "permitted", DISPATCHED: "dispatched", REFUSED: "refused" },
  },
  ...TIME_FILTERS,
];

function createExplanation(decision) {
  const { reasons, notes, basis, currentPermit } = decision;
  return [
    [...reasons.map((reason) => linkReferences(reason.message, reason.references)), currentPermit?.detail, ...notes]
      .filter(Boolean)
      .map((text) => createElement("p", {}, text)),
    basis && createElement("details", {}, createElement("summary", {}, "Why it was permitted"), basis.summary),
    !findStationObstacle(decision.station) && createOverrideButton(decision),
  ];
}

const DECISION_COLUMNS = {
  Time: (decision) =>
    createElement("time", { title: `Decision ${decision.decisionId}` }, formatTime(decision.wallTimeMs)),
  User: (decision) => decision.user,
  ...COMMAND_COLUMNS,
  Decision: (decision) => createBadge(decision.outcome),
  "Permit now": ({ currentPermit }) => currentPermit && createBadge(currentPermit.state),
  Explanation: createExplanation,
};

const MOVEMENT_COLUMNS = {
  Time: (movement) => formatTime(movement.wallTimeMs),
  Station: COMMAND_COLUMNS.Station,
  Movement: COMMAND_COLUMNS.Command,
  Cause: describeMovementCause,
};

export function createHistoryPage({ parameters }) {
  const tabs = createTabs(["Decisions", "Movements"], parameters);
  const showsDecisions = tabs.selectedName === "Decisions";
  const filters = showsDecisions ? DECISION_FILTERS : EQUIPMENT_FILTERS;
  const createQuery = () => createFilterQuery(filters, parameters);
  const table = showsDecisions
    ? createCursorTable("Decisions", DECISION_COLUMNS, "/v1/decisions", listDecisions, createQuery)
    : createCursorTable("Movements", MOVEMENT_COLUMNS, "/v1/movements", (page) => page.movements, createQuery);

  function createExportButton(label, format) {
    const options = [["format", format], ...(format === "csv" ? listCsvParameters() : [])];
    return createButton(label, () =>
      downloadFile(`/v1/decision-export?${new URLSearchParams([...createQuery(), ...options])}`, `decisions.${format}`),
    );
  }

  return createTablePage(
    "heartbeat",
    [table],
    [
      createElement(
        "div",
        { class: "table-title" },
        tabs.element,
        showsDecisions &&
          createElement(
            "div",
            { class: "actions pager" },
            createExportButton("Export CSV", "csv"),
            createExportButton("Export JSON Lines", "jsonl"),
          ),
      ),
      createFilters(filters, parameters, table.showFirstPage, "change"),
    ],
  );
}
