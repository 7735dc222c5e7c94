// The sources, and the marks that keep supply plans from using them.

import { getResource, submitRequest } from "./api.js";
import { createActions, findStationObstacle } from "./authority.js";
import { JUSTIFICATION_FIELD, openDialog } from "./dialog.js";
import { createBadge, createButton, createElement, createStationLink } from "./dom.js";
import { createPoller } from "./live-data.js";
import { createLiveTable } from "./live-table.js";
import { createFilters, formatPower, matchesText, STATION_COLUMN } from "./page-parts.js";
import { getStationName } from "./station-names.js";

const POLL_INTERVAL_MS = 3000;
const FILTERS = [{ name: "text", label: "Station or source" }];

function confirmMark(source, onMark) {
  const unavailable = !source.mark;
  openDialog(
    `Mark ${source.name} as ${unavailable ? "unavailable" : "available"}`,
    [JUSTIFICATION_FIELD],
    "Mark",
    async ({ justification }) => {
      await submitRequest("POST", "/v1/source-marks", { source: source.id, unavailable, justification });
      onMark();
    },
  );
}

export function createSourcesPage(tabs, parameters) {
  let sources = [];
  const columns = {
    ...STATION_COLUMN,
    Source: (row) => createStationLink(row.name, row.station, row.id, "SOURCE"),
    Capacity: (row) => [
      row.maxPowerMw !== null && formatPower(row.maxPowerMw),
      row.gridFollowing && " (grid-following)",
    ],
    Mark: ({ mark }) => mark && [createBadge("UNAVAILABLE"), ` ${mark.user}: ${mark.justification}`],
    "": (row) =>
      createActions(
        findStationObstacle(row.station),
        createButton(row.mark ? "Mark available…" : "Mark unavailable…", () => confirmMark(row, poller.invalidate)),
      ),
  };
  const table = createLiveTable("Sources", columns, () => sources);
  const poller = createPoller(async () => {
    sources = (await getResource("/v1/sources")).filter((row) =>
      matchesText(parameters, row.id, row.name, row.station, getStationName(row.station)),
    );
    table.reloadRows();
  }, POLL_INTERVAL_MS);
  return {
    element: createElement(
      "div",
      { class: "page" },
      tabs,
      createElement(
        "p",
        { class: "muted" },
        "A supply plan neither connects an unavailable source nor counts its capacity. The rules still treat it as live.",
      ),
      createFilters(FILTERS, parameters, poller.invalidate),
      table.element,
    ),
    query: { types: "heartbeat" },
    onEvent: poller.poll,
  };
}
