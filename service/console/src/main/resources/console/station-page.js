// The live single-line diagram of one station.

import { encodePath, getResource } from "./api.js";
import { createDiagram } from "./diagram.js";
import {
  createBadge,
  createButton,
  createElement,
  formatConstant,
  setChildren,
  setPageParameters,
  showNotification,
  updateChildren,
} from "./dom.js";
import { getElementType } from "./equipment.js";
import { attachPanel, refreshCommand, selectEquipment, updatePanel } from "./equipment-panel.js";
import { createPageLink } from "./page-parts.js";
import { getStationName } from "./station-names.js";
import { createLinkProblems, SHADOW_MODE_TEXT } from "./station-status.js";

const ZOOM_STEP = 1.4;
const MIN_ZOOM_TARGET_WIDTH = 300;
const MAX_ZOOM_TARGETS = 7;
const OPERATIONS_BY_PARAMETER = new Map([
  ["OPEN", { action: "OPEN" }],
  ["CLOSE", { action: "CLOSE" }],
  ["SYNCHRONIZE", { action: "CLOSE", synchronize: true }],
]);

function createLegend() {
  return createElement(
    "div",
    { class: "legend" },
    ["ENERGIZED", "EARTHED", "DEAD", "UNDEFINED"].map((color) =>
      createElement("span", { "data-color": color }, formatConstant(color)),
    ),
    createElement("span", { "data-certainty": "POSSIBLE" }, "possible"),
  );
}

function formatSelection({ equipment, command }) {
  return new URLSearchParams({
    id: equipment.station,
    select: equipment.id,
    type: getElementType(equipment),
    ...(command && { action: command.synchronize ? "SYNCHRONIZE" : command.action }),
  }).toString();
}

export function createStationPage({ parameters }) {
  const station = parameters.get("id") ?? "";
  const title = createElement("div", { class: "title" });
  const canvas = createElement("div", { class: "canvas" });
  const warnings = createElement("div", { class: "station-warnings if-current" });
  const zoomTargets = createElement("div", { class: "actions" });
  let pendingSelection = parameters.get("select");
  let selectionInUrl = null;
  let receivedState = null;
  let isRendered = false;
  let diagram = null;
  let geometry = null;
  let state = null;
  let isLoading = false;

  const toolbar = createElement(
    "div",
    { class: "toolbar" },
    title,
    createLegend(),
    createElement(
      "div",
      { class: "actions" },
      createButton("−", () => diagram?.zoomBy(1 / ZOOM_STEP), "repeatable"),
      createButton("+", () => diagram?.zoomBy(ZOOM_STEP), "repeatable"),
      zoomTargets,
    ),
    warnings,
  );
  const panel = attachPanel(showSelection);
  // The panel precedes the diagram, in which every symbol is a tab stop.
  const element = createElement("div", { class: "split-page", onkeydown: focusSymbolOnEscape }, toolbar, panel, canvas);

  function focusSymbolOnEscape(event) {
    if (event.key === "Escape") {
      canvas.querySelector(".symbol.selected")?.focus();
    }
  }

  function showSelection(selection) {
    diagram?.showSelection(selection);
    if (
      diagram &&
      !pendingSelection &&
      element.isConnected &&
      selection.equipment?.station === station &&
      formatSelection(selection) !== selectionInUrl
    ) {
      selectionInUrl = formatSelection(selection);
      setPageParameters(selectionInUrl);
    }
  }

  function restoreSelection(id) {
    pendingSelection = null;
    const equipment = diagram.revealEquipment(id, parameters.get("type"));
    if (equipment) {
      selectEquipment(equipment, OPERATIONS_BY_PARAMETER.get(parameters.get("action")));
    } else {
      showNotification(`The diagram of ${geometry.name} does not show ${id}.`, "error");
    }
  }

  async function loadDiagram() {
    isLoading = true;
    setChildren(canvas);
    try {
      geometry = await getResource(encodePath`/v1/stations/${station}/diagram`);
      diagram = createDiagram(geometry, selectEquipment);
      // The first switchyard of each voltage is its largest.
      const areas = [
        { ...geometry, name: "All" },
        ...geometry.switchyards.filter(({ width }) => width >= MIN_ZOOM_TARGET_WIDTH),
      ].filter((area, index, all) => area.name !== all[index - 1]?.name);
      setChildren(
        zoomTargets,
        areas.slice(0, MAX_ZOOM_TARGETS).map((area) => createButton(area.name, () => diagram.fitArea(area))),
      );
      renderState();
    } catch (error) {
      setChildren(canvas, createElement("p", { class: "error-text page" }, error.message));
    }
    isLoading = false;
  }

  /** Colors are only ever drawn on the geometry of the same model. */
  function renderState() {
    if (!state || state.modelHash !== geometry?.modelHash || !element.isConnected) {
      diagram?.element.remove();
      return;
    }
    diagram.showState(state);
    if (!diagram.element.isConnected) {
      setChildren(canvas, diagram.element, diagram.minimap);
    }
    updateChildren(
      title,
      createElement("h1", {}, geometry.name),
      createElement("span", { class: "if-current" }, createBadge(state.link.status)),
      state.shadow && createBadge("UNCHECKED"),
      state.tags.length > 0 &&
        createPageLink(`Tags: ${state.tags.length}`, "tags", { text: getStationName(state.station) }),
      createPageLink("Journal", "journal", { station }),
      createPageLink("Replay", "replay", { id: station }),
    );
    updateChildren(
      warnings,
      state.shadow && createElement("p", { class: "note" }, SHADOW_MODE_TEXT),
      createLinkProblems(state.link),
    );
    updatePanel(state);
    if (pendingSelection) {
      restoreSelection(pendingSelection);
    }
  }

  function onStale() {
    isRendered = false;
    updatePanel(null);
  }

  function onEvent(type, data) {
    if (type === "station") {
      receivedState = data;
      isRendered = false;
    } else if (type === "heartbeat") {
      if (!isRendered) {
        isRendered = true;
        state = receivedState;
        state.logTimeMs ??= data.logTimeMs;
        renderState();
      }
      refreshCommand();
      if (state.modelHash !== geometry?.modelHash && !isLoading) {
        loadDiagram();
      }
    }
  }

  loadDiagram();
  return { element, query: { types: "station", station }, onEvent, onStale };
}
