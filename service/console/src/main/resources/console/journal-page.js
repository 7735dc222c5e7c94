// Searches and exports the journal. The filters are in the URL, and each record links to the replay of its moment.

import { downloadFile } from "./api.js";
import { createBadge, createButton, createElement, createLongList, formatConstant, formatTime } from "./dom.js";
import { createCursorTable, createTablePage } from "./live-table.js";
import { listCsvParameters, TIME_FILTERS } from "./local-time.js";
import { createFilterQuery, createFilters, createPageLink } from "./page-parts.js";
import { getStationName } from "./station-names.js";

const COLLAPSED_STATION_COUNT = 2;
const KINDS = [
  "DECISION",
  "PERMIT",
  "OVERRIDE",
  "MOVEMENT",
  "OBSERVATION",
  "TAG",
  "RELEASE",
  "ORDER",
  "ALARM",
  "ADMINISTRATION",
];
const FILTERS = [
  {
    name: "kinds",
    label: "Kind",
    options: Object.fromEntries([["", "any"], ...KINDS.map((kind) => [kind, formatConstant(kind)])]),
  },
  { name: "event", label: "Event", placeholder: "e.g. tripped, refused" },
  { name: "station", label: "Station" },
  { name: "device", label: "Device or line" },
  { name: "user", label: "User" },
  ...TIME_FILTERS,
];

/** Returns the replay's parameters for `record`. A decision opens on the state that it was checked on. */
export function createReplayParameters({ kind, networkVersion, stations, devices, id }) {
  return {
    ...(kind !== "DECISION" && { at: networkVersion }),
    ...(stations.length > 0 && { id: stations[0] }),
    ...(stations.length === 1 && devices.length === 1 && { select: devices[0] }),
    ...(kind === "DECISION" && { decision: id }),
  };
}

const COLUMNS = {
  Time: (record) =>
    createPageLink(
      createElement("time", { title: `Replay version ${record.networkVersion}` }, formatTime(record.wallTimeMs)),
      "replay",
      createReplayParameters(record),
    ),
  Kind: (record) => formatConstant(record.kind),
  Event: (record) => createBadge(record.event),
  User: (record) => record.user,
  Station: (record) => createLongList(record.stations.map(getStationName), COLLAPSED_STATION_COUNT),
  Record: (record) => createElement("p", { title: record.id }, record.text),
};

export function createJournalPage({ parameters }) {
  const createQuery = () => createFilterQuery(FILTERS, parameters);
  const table = createCursorTable("Journal", COLUMNS, "/v1/journal", (page) => page.records, createQuery);
  function exportJournal() {
    const query = new URLSearchParams([...createQuery(), ...listCsvParameters()]);
    return downloadFile(`/v1/journal-export?${query}`, "journal.csv");
  }
  const filters = createFilters(FILTERS, parameters, table.showFirstPage, "change");
  filters.append(createElement("div", { class: "actions pager" }, createButton("Export CSV", exportJournal)));
  const page = createTablePage("heartbeat", [table], filters);
  page.element.classList.add("journal");
  return page;
}
