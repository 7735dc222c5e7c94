// The verification of point addresses: the progress of every station, or the points of one.

import { encodePath, getResource, getUser, submitRequest } from "./api.js";
import { createActions, findStationObstacle } from "./authority.js";
import { JUSTIFICATION_FIELD, openDialog } from "./dialog.js";
import { createBadge, createButton, createElement, createLongList, createStationLink, updateChildren } from "./dom.js";
import { createPoller } from "./live-data.js";
import { createLiveTable } from "./live-table.js";
import {
  createFigures,
  createFilters,
  createNote,
  createPageLink,
  createProgress,
  createSignatures,
  matchesText,
  sumField,
} from "./page-parts.js";
import { getStationName } from "./station-names.js";

const GRID_POLL_INTERVAL_MS = 5000;
const STATION_POLL_INTERVAL_MS = 1000;
const STATE_FILTER = { name: "show", label: "Show", options: { "": "all", unverified: "not verified" } };

const STATION_COLUMNS = {
  Station: ({ station }) => createPageLink(getStationName(station), "commissioning", { station }),
  Mode: describeMode,
  Verified: (row) => createProgress(row.verifiedCount, row.pointCount),
  "Signed once": (row) => row.signedCount || "",
  Suspected: (row) => row.suspectedCount > 0 && createElement("strong", { class: "error-text" }, row.suspectedCount),
  "Not in point list": (row) => row.unlistedCount || "",
};

function describeMode({ shadow, proxied, requireVerified }) {
  return [shadow ? "shadow" : "enforcing", proxied && "proxied", requireVerified && "verification required"]
    .filter(Boolean)
    .join(", ");
}

function createTotals(stations) {
  return createFigures({
    Points: sumField(stations, "pointCount"),
    Verified: sumField(stations, "verifiedCount"),
    "Signed once": sumField(stations, "signedCount"),
    Suspected: sumField(stations, "suspectedCount"),
    "Not in point list": sumField(stations, "unlistedCount"),
  });
}

function findPointObstacle(point, { unlistedPoints }) {
  if (unlistedPoints.includes(point.id)) {
    return "The gateways' point lists lack it, or disagree.";
  }
  return point.signedBy.includes(getUser().name) ? "A second operator must sign." : null;
}

function createGridView(parameters) {
  return {
    path: "/v1/commissioning",
    intervalMs: GRID_POLL_INTERVAL_MS,
    noun: "Station",
    columns: STATION_COLUMNS,
    createSummary: (stations) => [
      createElement("h1", {}, "Commissioning"),
      stations.length > 0
        ? createTotals(stations)
        : createNote("No station uses IEC 60870-5-104, so there are no addresses to verify."),
    ],
    listRows: (stations) =>
      stations.filter(
        (row) =>
          (!parameters.get("show") || row.verifiedCount < row.pointCount) &&
          matchesText(parameters, row.station, getStationName(row.station)),
      ),
  };
}

function createStationView(parameters, onVerification) {
  const station = parameters.get("station");

  /** `point` is null for the whole station. */
  async function confirmVerification(label, point, path) {
    const { records } = await getResource(
      encodePath`/v1/journal?kinds=ADMINISTRATION&event=ATTESTED&station=${station}`,
    );
    const { points } = await getResource(encodePath`/v1/commissioning/${station}`);
    const signers = new Set(points.filter(({ id }) => !point || id === point).flatMap(({ signedBy }) => signedBy));
    const signatures = records
      .filter(({ devices }) => !point || devices.length === 0 || devices.includes(point))
      .map(({ user, text }) => ({ user: signers.has(user) ? user : `${user} (void)`, justification: text }));
    const fields = [
      createElement("p", {}, "You attest that the addresses belong to this equipment. Two operators must sign."),
      createLongList(createSignatures(signatures)),
      JUSTIFICATION_FIELD,
    ];
    openDialog(`${label}: ${point ?? `all listed points of ${getStationName(station)}`}`, fields, label, (values) =>
      submitRequest("POST", path, values).then(onVerification),
    );
  }

  const createVerifyAction = (label, point, path, obstacle) =>
    createActions(
      findStationObstacle(station) ?? obstacle,
      createButton(`${label}…`, () => confirmVerification(label, point, path)),
    );

  function createSummary(progress) {
    const isSignable = progress.points.some((point) => !point.verified && !findPointObstacle(point, progress));
    return [
      createElement(
        "div",
        { class: "heading" },
        createElement("h1", {}, createPageLink("Commissioning", "commissioning"), `: ${getStationName(station)}`),
        createElement("small", {}, describeMode(progress)),
        createVerifyAction(
          "Verify station",
          null,
          encodePath`/v1/stations/${station}/verify`,
          isSignable ? null : "No point awaits your signature.",
        ),
      ),
      createTotals([progress]),
    ];
  }

  return {
    path: encodePath`/v1/commissioning/${station}`,
    intervalMs: STATION_POLL_INTERVAL_MS,
    noun: "Point",
    columns: {
      Point: ({ id }) => createStationLink(id, station, id),
      State: (point) => [
        createBadge(point.verified ? "VERIFIED" : "UNVERIFIED"),
        " ",
        point.suspected && createBadge("SUSPECTED"),
      ],
      "Signed by": ({ verified, signedBy, voidSignedBy = [] }) =>
        [...signedBy, ...voidSignedBy.map((user) => `${user} (void: no authority any more)`)].join(", ") ||
        (verified && "a relayed command"),
      "": ({ id, verified, obstacle }) =>
        !verified && createVerifyAction("Verify", id, encodePath`/v1/points/${id}/verify`, obstacle),
    },
    createSummary,
    listRows: (progress) =>
      progress.points
        .filter((point) => !(parameters.get("show") && point.verified) && matchesText(parameters, point.id))
        .map((point) => ({ ...point, obstacle: findPointObstacle(point, progress) })),
  };
}

export function createCommissioningPage({ parameters }) {
  let reply = null;
  const view = parameters.has("station")
    ? createStationView(parameters, () => poller.invalidate())
    : createGridView(parameters);
  const summary = createElement("div");
  const table = createLiveTable(`${view.noun}s`, view.columns, () => (reply ? view.listRows(reply) : []));
  const poller = createPoller(async () => {
    reply = await getResource(view.path);
    updateChildren(summary, view.createSummary(reply));
    await table.reloadRows();
  }, view.intervalMs);
  const filters = createFilters([STATE_FILTER, { name: "text", label: view.noun }], parameters, table.reloadRows);
  return {
    element: createElement("div", { class: "page" }, summary, filters, table.element),
    query: { types: "heartbeat" },
    onEvent: poller.poll,
  };
}
