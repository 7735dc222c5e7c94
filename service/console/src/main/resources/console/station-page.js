// The live single-line diagram of one station.

import { encodePath, getResource } from "./api.js";
import { createDiagram } from "./diagram.js";
import { createBadge, createButton, createElement, formatConstant, setChildren, updateChildren } from "./dom.js";
import { attachPanel, refreshCommand, selectEquipment, updatePanel } from "./equipment-panel.js";

const ZOOM_STEP = 1.4;
const MIN_ZOOM_TARGET_WIDTH = 300;
const MAX_ZOOM_TARGETS = 7;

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

export function createStationPage({ user, parameters }) {
  const station = parameters.get("id") ?? "";
  const title = createElement("div", { class: "title" });
  const canvas = createElement("div", { class: "canvas" });
  const zoomTargets = createElement("div", { class: "actions" });
  let pendingSelection = parameters.get("select");
  let diagram = null;
  let geometry = null;
  let state = null;
  let isLoading = false;

  const toolbar = createElement(
    "div",
    { class: "toolbar" },
    title,
    createLegend(),
    createButton("−", () => diagram?.zoomBy(1 / ZOOM_STEP), "repeatable"),
    createButton("+", () => diagram?.zoomBy(ZOOM_STEP), "repeatable"),
    zoomTargets,
  );
  const element = createElement(
    "div",
    { class: "split-page" },
    toolbar,
    canvas,
    attachPanel(user, (highlight) => diagram?.showSelection(highlight)),
  );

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
      setChildren(canvas, diagram.element);
    }
    updateChildren(
      title,
      createElement("h1", {}, geometry.name),
      createBadge(state.link.status),
      state.tags.length > 0 && createElement("a", { href: "#tags" }, `Tags: ${state.tags.length}`),
    );
    updatePanel(state);
    if (pendingSelection) {
      diagram.selectById(pendingSelection);
      pendingSelection = null;
    }
  }

  function onEvent(type, data) {
    if (type === "station") {
      state = data;
      renderState();
    } else if (type === "heartbeat") {
      refreshCommand();
      if (state.modelHash !== geometry?.modelHash && !isLoading) {
        loadDiagram();
      }
    }
  }

  loadDiagram();
  return { element, query: { types: "station", station }, onEvent };
}
