// The safety tags and portable earths.

import { getResource } from "./api.js";
import { createBadge, createElement, createStationLink, formatTime } from "./dom.js";
import { createLiveTable, createTablePage } from "./live-table.js";
import { getStationName } from "./station-names.js";
import { createTagActions, createTagWarning, getTagTarget } from "./tag-actions.js";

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

export function createTagsPage() {
  return createTablePage("tag", [
    createLiveTable("Safety tags and portable earths", COLUMNS, () => getResource("/v1/tags")),
  ]);
}
