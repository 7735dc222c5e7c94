// The grid: the network diagram, beside lists of the stations that need attention.

import { getResource } from "./api.js";
import { createButton, createElement, createStationLink, setChildren, updateChildren } from "./dom.js";
import { createElementLink } from "./element-names.js";
import { createPoller } from "./live-data.js";
import { createMostLoadedLines } from "./loading.js";
import { createNetworkDiagram, describeStation, getIslandColor, getStationState } from "./network-diagram.js";
import { createFigures, createPageLink, formatPower, sumField } from "./page-parts.js";

const LAYOUT_TIMEOUT_MS = 30_000;
const PANEL_INTERVAL_MS = 500;
const ZOOM_FACTOR = 1.6;
const GROUP_TITLES = {
  SILENT: "Silent",
  DEAD: "Dark",
  PARTIAL: "Some loads off",
  UNKNOWN: "Supply unknown",
  ISLAND_UNKNOWN: "Live, island unknown",
  TRIPPED: "With tripped breakers",
  BAD_READING: "With bad readings",
  EARTHED: "With earths",
};
const COLLATOR = new Intl.Collator(undefined, { numeric: true });

/** The layout depends only on the model, so it outlives the page. */
let layout = null;

/** Returns keys of GROUP_TITLES, and island numbers. */
function listGroupKeys(station) {
  const state = getStationState(station);
  const keys = [
    state !== "ENERGIZED" && state,
    state !== "SILENT" && station.unknownLoadCount > 0 && "UNKNOWN",
    state !== "SILENT" && station.unknownPointCount > 0 && "BAD_READING",
    station.energization === "ENERGIZED" && state !== "SILENT" && station.islands.length === 0 && "ISLAND_UNKNOWN",
    station.tripCount > 0 && "TRIPPED",
    station.hasEarth && "EARTHED",
  ];
  return [...new Set(keys.filter(Boolean)), ...station.islands];
}

/** Returns a row of the legend, which lists its stations while it is expanded. */
function createGroup(key) {
  let members = [];
  const count = createElement("strong");
  const list = createElement("div");
  const style = GROUP_TITLES[key]
    ? { "data-state": key }
    : { "data-state": "ENERGIZED", "data-island": getIslandColor(key) };
  const element = createElement(
    "details",
    { class: "station-group", "data-key": key, ontoggle: renderMembers },
    createElement("summary", {}, createElement("i", style), GROUP_TITLES[key] ?? `Island ${key}`, " ", count),
    list,
  );

  function renderMembers() {
    const createItem = (station) =>
      createElement(
        "p",
        {},
        createStationLink(station.name, station.id),
        " ",
        createElement("small", {}, describeStation(station)),
      );
    count.textContent = members.length;
    element.classList.toggle("muted", members.length === 0);
    updateChildren(
      list,
      element.open && members.sort((first, second) => COLLATOR.compare(first.name, second.name)).map(createItem),
    );
  }

  return {
    element,
    setMembers(stations) {
      members = stations;
      renderMembers();
    },
  };
}

export function createOverviewPage() {
  const stations = new Map();
  const groups = new Map();
  let lines = new Map();
  const percentsByLine = new Map();
  let modelHash = null;
  let diagram = null;
  let isPanelOutdated = false;
  const canvas = createElement("div", { class: "canvas" });
  const figures = createElement("div", { class: "title" });
  const groupList = createElement("div");
  const loadingList = createElement("div", { class: "loadings" });

  function drawAll() {
    stations.forEach(diagram.showStation);
    for (const { id } of layout.lines) {
      diagram.showLine(id, lines.get(id) ?? "ENERGIZED");
    }
    percentsByLine.forEach((percent, id) => {
      diagram.showLoading(id, percent);
    });
  }

  function renderPanel() {
    const all = [...stations.values()];
    const memberships = Map.groupBy(
      all.flatMap((station) => listGroupKeys(station).map((key) => ({ key, station }))),
      ({ key }) => key,
    );
    const islands = [...memberships.keys()].filter(Number.isInteger).sort((first, second) => first - second);
    for (const key of [...Object.keys(GROUP_TITLES), ...islands].filter((other) => !groups.has(other))) {
      groups.set(key, createGroup(key));
      groupList.append(groups.get(key).element);
    }
    for (const [key, group] of groups) {
      group.element.hidden = !GROUP_TITLES[key] && !memberships.has(key);
      group.setMembers(memberships.get(key)?.map(({ station }) => station) ?? []);
    }
    updateChildren(
      loadingList,
      createMostLoadedLines(percentsByLine, (id) => createElementLink("LINE", id)),
    );
    const unsuppliedMw = sumField(all, "unsuppliedPowerMw");
    updateChildren(
      figures,
      createFigures({
        Stations: all.length,
        Islands: islands.length,
        "Loads off": sumField(all, "unsuppliedLoadCount"),
        ...(unsuppliedMw > 0 && { "Power off": formatPower(unsuppliedMw) }),
        "Loads unknown": sumField(all, "unknownLoadCount"),
        Trips: sumField(all, "tripCount"),
      }),
    );
  }

  const poller = createPoller(async () => {
    if (isPanelOutdated) {
      isPanelOutdated = false;
      renderPanel();
    }
    if (modelHash && layout?.modelHash !== modelHash) {
      layout = await getResource("/v1/network-diagram", { timeoutMs: LAYOUT_TIMEOUT_MS });
    }
    if (!diagram && layout?.modelHash === modelHash) {
      diagram = createNetworkDiagram(layout);
      drawAll();
      setChildren(canvas, diagram.element);
    }
  }, PANEL_INTERVAL_MS);

  function applyOverview(overview) {
    if (overview.modelHash !== modelHash) {
      modelHash = overview.modelHash;
      diagram = null;
      setChildren(canvas, createElement("p", { class: "page muted" }, "Drawing the network…"));
    }
    if (overview.complete) {
      for (const id of lines.keys()) {
        diagram?.showLine(id, "ENERGIZED");
      }
      for (const id of percentsByLine.keys()) {
        diagram?.showLoading(id);
      }
      percentsByLine.clear();
      stations.clear();
      lines = new Map();
    }
    for (const station of overview.stations) {
      stations.set(station.id, station);
      diagram?.showStation(station);
    }
    for (const [id, energization] of Object.entries(overview.lines)) {
      lines.set(id, energization);
      diagram?.showLine(id, energization);
    }
    for (const [id, percent] of Object.entries(overview.lineLoadings ?? {})) {
      percentsByLine.set(id, percent);
      diagram?.showLoading(id, percent);
    }
    isPanelOutdated = true;
  }

  const toolbar = createElement(
    "div",
    { class: "toolbar" },
    figures,
    createButton("−", () => diagram?.viewport.zoomBy(1 / ZOOM_FACTOR), "repeatable"),
    createButton("+", () => diagram?.viewport.zoomBy(ZOOM_FACTOR), "repeatable"),
    createButton("Fit", () => diagram?.viewport.fitArea(layout)),
  );
  const panel = createElement(
    "aside",
    {},
    createElement("h2", {}, "Stations"),
    createElement("p", {}, createPageLink("Plan to restore supply", "plans", { tab: "Supply", scope: "grid" })),
    groupList,
    loadingList,
    createElement("p", { class: "muted" }, "Positions follow the lines, not geography. Zoom in for names."),
  );
  return {
    element: createElement("div", { class: "split-page grid-page" }, toolbar, canvas, panel),
    query: { types: "overview" },
    onEvent: (type, data) => (type === "overview" ? applyOverview(data) : type === "heartbeat" && poller.poll()),
  };
}
