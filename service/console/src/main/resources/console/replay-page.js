// The network or one station at a past moment. The URL has the version or time `at`, the station `id`, and `select`.
// With the id of a `decision`, its recorded verdict replaces the what-if of its command at its version.

import { encodePath, getResource } from "./api.js";
import { createDiagram } from "./diagram.js";
import {
  createBadge,
  createButton,
  createElement,
  formatTime,
  setChildren,
  setPageParameters,
  showError,
  showNotification,
  updateChildren,
} from "./dom.js";
import { resolveElement } from "./element-names.js";
import { isSwitch } from "./equipment.js";
import { createNetworkDiagram } from "./network-diagram.js";
import { createPageLink } from "./page-parts.js";
import { callReplay, listRecords } from "./replay-api.js";
import { createReplayControls } from "./replay-controls.js";
import { createReplayPanel } from "./replay-panel.js";

const RECORD_COUNT = 6;
const ZOOM_STEP = 1.5;

/** The leader logs an entry at least twice a second, so a state this much older than the requested time means an outage. */
const MAX_STATE_AGE_MS = 2000;

/** Returns `{element, showState, zoomBy}` of the network, or of a station with the further methods of its diagram. */
async function loadDiagram(state, onSelect) {
  const parameters = { at: state.networkVersion };
  if (state.station) {
    const diagram = createDiagram(
      await callReplay(encodePath`/stations/${state.station.station}/diagram`, parameters),
      onSelect,
    );
    return { ...diagram, showState: ({ station }) => diagram.showState(station) };
  }
  const layout = await callReplay("/network-diagram", parameters);
  const network = createNetworkDiagram(layout);
  function showState({ overview }) {
    overview.stations.forEach(network.showStation);
    for (const { id } of layout.lines) {
      network.showLine(id, Object.hasOwn(overview.lines, id) ? overview.lines[id] : "ENERGIZED");
    }
  }
  return { ...network.viewport, element: network.element, showState };
}

export function createReplayPage({ parameters }) {
  let target = Object.fromEntries(parameters);
  let isLoading = false;
  let range = null;
  let state = null;
  let records = [];
  let diagram = null;
  let diagramKey = null;
  let selection = null;
  let decision = null;
  let isRetryDue = false;

  const moment = createElement("span", { class: "moment" }, "Loading…");
  const title = createElement("div", { class: "title" });
  const canvas = createElement("div", { class: "canvas" });
  const panel = createElement("aside");
  const controls = createReplayControls((timeMs) => navigateTo({ at: new Date(timeMs).toJSON() }), stepToEvent);
  const stationInput = createElement("input", {
    name: "station",
    placeholder: "Station",
    "aria-label": "Station",
    onchange: () => openStation(stationInput.value).catch(showError),
  });
  const toolbar = createElement(
    "div",
    { class: "toolbar" },
    createElement("div", { class: "replay-banner", role: "status" }, createElement("strong", {}, "NOT LIVE"), moment),
    controls.element,
    title,
    stationInput,
    createButton("−", () => diagram?.zoomBy(1 / ZOOM_STEP), "repeatable"),
    createButton("+", () => diagram?.zoomBy(ZOOM_STEP), "repeatable"),
    createButton("Whole grid", () => navigateTo({ id: null, select: null })),
  );
  const element = createElement(
    "div",
    { class: "split-page replay-page", onclick: followLink },
    toolbar,
    panel,
    canvas,
  );

  /** Links to stations are shared with the live pages. Here they must not leave the replay unnoticed. */
  function followLink(event) {
    const link = event.target.closest("a:not(.live-link)");
    const [page, query] = link?.getAttribute("href").split("?") ?? [];
    if (page === "#station" || page === "#replay") {
      event.preventDefault();
      selection = null;
      navigateTo({
        id: null,
        select: null,
        type: null,
        decision: null,
        ...Object.fromEntries(new URLSearchParams(query)),
      });
    }
  }

  async function openStation(name) {
    if (name.trim()) {
      navigateTo({ id: (await resolveElement(["STATION"], name)).id, select: null });
      stationInput.value = "";
    }
  }

  async function stepToEvent(direction) {
    if (!state) {
      throw new Error("No state is shown. Select a time first.");
    }
    const version = state.networkVersion + direction;
    const filters = direction > 0 ? { fromVersion: version, first: "oldest" } : { toVersion: version };
    const [record] = await listRecords(target.id, filters, 1);
    if (record) {
      await navigateTo({ at: record.networkVersion });
    } else {
      showNotification(`There is no ${direction > 0 ? "later" : "earlier"} event.`);
    }
  }

  function selectEquipment(equipment) {
    selection = createSelection(equipment);
    navigateTo({ select: equipment.id, type: null });
  }

  function isDecisionShown(equipment) {
    return decision?.networkVersion === state.networkVersion && decision.device === equipment.id;
  }

  function createSelection(equipment) {
    if (isDecisionShown(equipment)) {
      return { equipment, operation: { action: decision.action, synchronize: decision.synchronize } };
    }
    const action = state.station.readings[equipment.id] === "OPEN" ? "CLOSE" : "OPEN";
    return { equipment, operation: { action, synchronize: false } };
  }

  function selectOperation(operation) {
    selection = { ...selection, operation };
    return navigateTo({});
  }

  /** Loads one target at a time, and skips those that a moving slider has already left. */
  async function navigateTo(changes) {
    target = Object.fromEntries(Object.entries({ ...target, ...changes }).filter(([, value]) => value));
    if (isLoading) {
      return;
    }
    isLoading = true;
    element.dataset.status = "loading";
    for (let loaded = null; loaded !== target; ) {
      loaded = target;
      await loadTarget(loaded).catch(showFailure);
    }
    if (element.isConnected) {
      setPageParameters(target);
    }
    element.dataset.status = "ready";
    isLoading = false;
  }

  /** No earlier picture may stay beside a time that could not be loaded. */
  function showFailure(error) {
    isRetryDue = error.status === 503;
    diagramKey = null;
    moment.textContent = "No state is shown.";
    setChildren(title);
    setChildren(panel);
    setChildren(canvas, createElement("p", { class: "error-text page" }, error.message));
    if (range && !state) {
      controls.showTime(range.first.wallTimeMs, range);
    }
  }

  async function loadTarget({ at, id, select, type, decision: decisionId }) {
    isRetryDue = false;
    range = await callReplay("", {});
    if (decisionId !== decision?.decisionId) {
      decision = decisionId && (await getResource(encodePath`/v1/decisions/${decisionId}`));
    }
    const loadedAt = at ?? (decision || range.last).networkVersion;
    const loaded = await callReplay("/state", { at: loadedAt, ...(id && { station: id }) });
    const key = JSON.stringify([loaded.overview.modelHash, id]);
    const [nextDiagram, nextRecords] = await Promise.all([
      key === diagramKey ? diagram : loadDiagram(loaded, selectEquipment),
      // A station that no current model and no record names has no events.
      listRecords(loaded.station?.station, { toVersion: loaded.networkVersion }, RECORD_COUNT).catch((error) =>
        error.status === 404 ? [] : Promise.reject(error),
      ),
    ]);
    target.at ??= loaded.networkVersion;
    [state, records, diagram] = [loaded, nextRecords, nextDiagram];
    diagram.showState(state);
    if (key !== diagramKey) {
      diagramKey = key;
      selection = null;
      setChildren(canvas, diagram.element, diagram.minimap);
    }
    if (!select || !state.station) {
      selection = null;
    } else if (selection?.equipment.id !== select) {
      const equipment = diagram.revealEquipment(select, type);
      selection = equipment && createSelection(equipment);
    }
    const requestedMs = /^\d+$/.test(target.at) || at !== target.at ? null : Date.parse(at);
    renderState(requestedMs, at === target.at || !at);
    await previewCommand();
  }

  async function previewCommand() {
    const previewed = selection;
    if (previewed && isSwitch(previewed.equipment)) {
      const command = { device: previewed.equipment.id, ...previewed.operation };
      // A what-if knows neither the decision's override nor that the outstanding permit is the one dispatched.
      const isRecorded =
        isDecisionShown(previewed.equipment) &&
        decision.action === command.action &&
        decision.synchronize === command.synchronize;
      const preview = isRecorded ? decision : await callReplay("/what-if", { at: state.networkVersion }, command);
      if (previewed === selection) {
        renderSelection(preview);
      }
    }
  }

  function renderSelection(preview) {
    updateChildren(panel, createReplayPanel(state, records, selection && { ...selection, preview }, selectOperation));
    diagram.showSelection?.({
      equipment: selection && { ...selection.equipment, station: state.station.station },
      reasons: preview?.reasons ?? [],
      colorChanges: preview?.colorChanges ?? [],
    });
  }

  /** `requestedMs` is null if a version was requested. The controls move only if no newer request has moved them. */
  function renderState(requestedMs, movesControls) {
    const { station, networkVersion, wallTimeMs, overview } = state;
    const isAfterEnd = networkVersion >= range.last.networkVersion;
    const isOutage = requestedMs - wallTimeMs > MAX_STATE_AGE_MS && !isAfterEnd;
    moment.textContent = `Replay of ${formatTime(wallTimeMs)}, version ${networkVersion}. ${
      isOutage ? "The service was down at the selected time." : "Nothing can be operated here."
    }`;
    if (movesControls) {
      controls.showTime(isAfterEnd ? wallTimeMs : (requestedMs ?? wallTimeMs), range);
    }
    const liveLink = createPageLink("Show live", station ? "station" : "grid", station ? { id: station.station } : {});
    liveLink.classList.add("live-link");
    element.classList.toggle("grid-page", !station);
    updateChildren(
      title,
      createElement("h1", {}, station ? overview.stations.find(({ id }) => id === station.station).name : "Grid"),
      station && createBadge(station.link.status),
      liveLink,
    );
    renderSelection(null);
  }

  navigateTo({});
  return {
    element,
    query: { types: "heartbeat" },
    onEvent: (type) => type === "heartbeat" && isRetryDue && navigateTo({}),
  };
}
