// The safety tags and portable earths.

import { getResource } from "./api.js";
import { createBadge, createElement, createStationLink, formatConstant, formatTime } from "./dom.js";
import { createLiveTable, createTablePage } from "./live-table.js";
import { createFilters, matchesText } from "./page-parts.js";
import { getStationName } from "./station-names.js";
import { createTagActions, createTagWarning, getTagTarget } from "./tag-actions.js";

const FILTERS = [{ name: "text", label: "Station, equipment, owner or note" }];

const COLUMNS = {
  Kind: (tag) => createBadge(tag.kind),
  On: (tag) => [getTagTarget(tag), tag.transformer && createElement("p", { class: "muted" }, `winding ${tag.node}`)],
  Stations: (tag) =>
    createElement(
      "div",
      { class: "links" },
      tag.stations.map((station) => createStationLink(getStationName(station), station, getTagTarget(tag))),
    ),
  Owners: (tag) => tag.owners.join(", "),
  Note: (tag) => [createElement("p", { class: "user-text" }, tag.note), createTagWarning(tag)],
  Added: (tag) => formatTime(tag.addedAtWallTimeMs),
  "": createTagActions,
};

export function createTagsPage({ parameters }) {
  const matchesFilters = (tag) =>
    matchesText(
      parameters,
      tag.id,
      formatConstant(tag.kind),
      getTagTarget(tag),
      tag.stations.map(getStationName),
      tag.owners,
      tag.note,
    );
  const table = createLiveTable("Safety tags and portable earths", COLUMNS, async () =>
    (await getResource("/v1/tags")).filter(matchesFilters),
  );
  const page = createTablePage(
    "tag",
    [table],
    createFilters(FILTERS, parameters, () => page.invalidateRows()),
  );
  return page;
}
