// The safety tags and portable earths.

import { encodePath, getResource, submitRequest } from "./api.js";
import { createConfirmedButton } from "./dialog.js";
import { createBadge, createElement, createStationLink, formatConstant } from "./dom.js";
import { createLiveTable, createTablePage } from "./live-table.js";
import { getStationName } from "./station-names.js";

function getTagTarget(tag) {
  return tag.device ?? tag.line ?? tag.node;
}

export function createTagActions(tag, user) {
  const path = encodePath`/v1/tags/${tag.id}`;
  const subject = `${formatConstant(tag.kind)} on ${getTagTarget(tag)}`;
  return createElement(
    "div",
    { class: "actions" },
    tag.owners.includes(user.name)
      ? createConfirmedButton("Remove", subject, () => submitRequest("DELETE", path))
      : createConfirmedButton("Join", subject, () => submitRequest("POST", `${path}/join`)),
  );
}

export function createTagsPage({ user }) {
  const columns = {
    Kind: (tag) => createBadge(tag.kind),
    On: getTagTarget,
    Stations: (tag) =>
      createElement(
        "div",
        { class: "links" },
        tag.stations.map((station) => createStationLink(getStationName(station), station, getTagTarget(tag))),
      ),
    Owners: (tag) => tag.owners.join(", "),
    Note: (tag) => tag.note,
    Added: (tag) => new Date(tag.addedAtWallTimeMs).toLocaleString(),
    "": (tag) => createTagActions(tag, user),
  };
  return createTablePage("tag", [
    createLiveTable("Safety tags and portable earths", columns, () => getResource("/v1/tags")),
  ]);
}
