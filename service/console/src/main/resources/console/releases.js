// Tripped and switched-off devices, which a supply plan closes only after an operator has released them.

import { getResource, getUser, submitRequest } from "./api.js";
import { createActions, findOperatorObstacle, findStationObstacle, hasAuthority } from "./authority.js";
import { JUSTIFICATION_FIELD, openDialog } from "./dialog.js";
import {
  createBadge,
  createButton,
  createElement,
  createLongList,
  createStationLink,
  formatTime,
  showNotification,
  updateChildren,
} from "./dom.js";
import { createPoller } from "./live-data.js";
import { createLiveTable } from "./live-table.js";
import { createFilters, formatCount, matchesText, STATION_COLUMN } from "./page-parts.js";
import { getStationName } from "./station-names.js";
import { describeCommandInDoubt } from "./switch-history.js";

const MAX_RELEASE_COUNT = 500;
const POLL_INTERVAL_MS = 3000;
const FILTERS = [
  {
    name: "cause",
    label: "Cause",
    options: { "": "any", TRIPPED: "tripped", SWITCHED_OFF: "switched off", UNRECORDED: "unrecorded" },
  },
  { name: "text", label: "Station or switch" },
];

async function submitReleases(switches, request) {
  let skippedCount = 0;
  for (let start = 0; start < switches.length; start += MAX_RELEASE_COUNT) {
    const devices = switches.slice(start, start + MAX_RELEASE_COUNT).map((row) => row.device);
    skippedCount += (await submitRequest("POST", "/v1/switch-releases", { ...request, devices })).skipped.length;
  }
  if (skippedCount > 0) {
    showNotification(`Skipped ${formatCount(skippedCount, "device")} that moved after the list was read.`, "error");
  }
}

/** Returns a table whose `showList` takes a reply of /v1/open-switches. `onRelease` follows each request of the user. */
export function createReleaseTable(title, onRelease) {
  let list = null;
  const actions = createElement("div");
  const listOwnTrips = () =>
    list.switches.filter(
      (row) =>
        row.cause === "TRIPPED" &&
        !(row.releasedBy || row.withdrawal || row.commandInDoubt) &&
        hasAuthority(getUser(), row.station),
    );

  function confirmRelease(switches, withdraw) {
    const { networkVersion } = list;
    const subject = formatCount(switches.length, "device");
    openDialog(
      withdraw ? `Withdraw the release of ${subject}` : `Let plans close ${subject}`,
      [createLongList(switches.map((row) => `${row.device} at ${getStationName(row.station)}`)), JUSTIFICATION_FIELD],
      withdraw ? "Withdraw" : "Release",
      async ({ justification }) => {
        const permitInDoubt = switches[0].commandInDoubt?.permitId;
        await submitReleases(switches, { withdraw, networkVersion, justification, permitInDoubt });
        onRelease();
      },
    );
  }

  const columns = {
    ...STATION_COLUMN,
    Switch: (row) => createStationLink(row.device, row.station, row.device),
    Cause: (row) =>
      row.commandInDoubt
        ? [createBadge("IN_DOUBT"), ` Opened ${describeCommandInDoubt(row.commandInDoubt)}`]
        : [createBadge(row.cause), row.openedBy && ` by ${row.openedBy}`],
    Opened: (row) => row.openedAtWallTimeMs && formatTime(row.openedAtWallTimeMs),
    "Released by": (row) =>
      row.withdrawal ? `Withdrawn by ${row.withdrawal.user}: ${row.withdrawal.justification}` : row.releasedBy,
    "": (row) =>
      createActions(
        findStationObstacle(row.station),
        !row.releasedBy && createButton("Release…", () => confirmRelease([row], false)),
        !row.withdrawal && createButton("Withdraw…", () => confirmRelease([row], true)),
      ),
  };
  const table = createLiveTable(title, columns, () => list.switches, { actions });
  return {
    element: table.element,
    showList(newList) {
      list = newList;
      const obstacle =
        findOperatorObstacle() ?? (listOwnTrips().length > 0 ? null : "No unreleased trip in your area is listed.");
      const button = createButton("Release all trips…", () => confirmRelease(listOwnTrips(), false));
      updateChildren(actions, list.switches.length > 0 && createActions(obstacle, button));
      table.reloadRows();
    },
  };
}

export function createReleasesPage(tabs, parameters) {
  const table = createReleaseTable("Open switches", () => poller.invalidate());
  const matchesFilters = (row) =>
    row.cause === (parameters.get("cause") || row.cause) &&
    matchesText(parameters, row.device, row.station, getStationName(row.station));
  const poller = createPoller(async () => {
    const list = await getResource("/v1/open-switches");
    table.showList({ ...list, switches: list.switches.filter(matchesFilters) });
  }, POLL_INTERVAL_MS);
  return {
    element: createElement(
      "div",
      { class: "page" },
      tabs,
      createElement(
        "p",
        { class: "muted" },
        "A supply plan closes these switches only after their release, which ends when they move. ",
        "After a withdrawal, any close that may energize the circuit is refused.",
      ),
      createFilters(FILTERS, parameters, poller.invalidate),
      table.element,
    ),
    query: { types: "heartbeat" },
    onEvent: poller.poll,
  };
}
