// Renders a station's geometry once, and then only changes attributes as its state changes.

import { createSvgElement } from "./dom.js";
import { getElementType, isPoint, listTagsOn } from "./equipment.js";
import { createMinimap } from "./minimap.js";
import { findPathWires } from "./path-wires.js";
import { createSymbol } from "./symbols.js";
import { attachViewport } from "./viewport.js";

/** The smallest labels then have 11 px. */
const MIN_INITIAL_SCALE = 1;
const REVEAL_MARGIN = 120;

function createWire(wire, className) {
  const { x1, y1, x2, y2 } = wire;
  return createSvgElement("line", { class: className, x1, y1, x2, y2, "data-section": wire.section });
}

function setColor(element, color) {
  element.dataset.color = color?.color ?? "";
  element.dataset.certainty = color?.certainty ?? "";
}

/**
 * Adds to the equipment of `item` the `section` that it is attached to and all its `sections`, of which a transformer
 * has several. A wire gets the `remoteStations` of its line.
 */
function completeEquipment(item, branches) {
  const { equipment, section } = item;
  const windings = branches.filter(
    (branch) => equipment.windingNode && branch.equipment.windingNode && branch.equipment.id === equipment.id,
  );
  const remoteStations =
    equipment.remoteStations ??
    branches.filter((branch) => branch.section === section).flatMap((branch) => branch.equipment.remoteStations);
  item.equipment = {
    ...equipment,
    section,
    sections: [section, ...windings.map((winding) => winding.section)],
    remoteStations,
  };
}

/** Calls `onSelect` with the clicked equipment. */
export function createDiagram(geometry, onSelect) {
  const halos = geometry.wires.map((wire) => createWire(wire, "halo"));
  const wireItems = geometry.wires.map((wire) => ({
    ...wire,
    equipment: { kind: wire.busbar ? "BUSBAR" : "NODE", id: wire.node, name: wire.name },
    element: createWire(wire, wire.busbar ? "wire busbar" : "wire"),
  }));
  const symbolItems = geometry.symbols.map((symbol) => ({ ...symbol, element: createSymbol(symbol) }));
  const items = [...wireItems, ...symbolItems.filter((item) => item.equipment.kind !== "JUNCTION")];
  const branches = geometry.symbols.filter(({ equipment }) => ["LINE", "TRANSFORMER"].includes(equipment.kind));
  for (const item of items) {
    completeEquipment(item, branches);
    item.element.dataset.id = item.equipment.id;
    item.element.addEventListener("click", () => onSelect(item.equipment));
    item.element.addEventListener("keydown", (event) => event.key === "Enter" && onSelect(item.equipment));
  }
  for (const { element: symbol, x, y } of symbolItems) {
    symbol.addEventListener("keyup", (event) => event.key === "Tab" && viewport.revealPoint(x, y));
  }
  const liveLayer = createSvgElement(
    "g",
    {},
    [...wireItems, ...symbolItems].map((item) => item.element),
  );
  const element = createSvgElement(
    "svg",
    { class: "diagram", "data-station": geometry.station },
    createSvgElement("g", { class: "halos" }, halos),
    liveLayer,
    geometry.labels.map(({ text, x, y, style }) => createSvgElement("text", { x, y, "data-style": style }, text)),
  );
  const minimap = createMinimap(geometry, ({ x, y }) => viewport.centerOn(x, y));
  const viewport = attachViewport(element, geometry, MIN_INITIAL_SCALE, minimap.showView);
  let hasRevealedItem = false;

  function revealItem(item) {
    hasRevealedItem = true;
    viewport.revealPoint(item.x ?? item.x1, item.y ?? item.y1, REVEAL_MARGIN);
  }

  function showState(state) {
    for (const part of liveLayer.querySelectorAll("[data-section]")) {
      setColor(part, state.sections[part.dataset.section]);
    }
    for (const { equipment, element: part } of items) {
      part.classList.toggle("tagged", listTagsOn(equipment, state).length > 0);
      if (isPoint(equipment)) {
        part.dataset.reading = state.readings[equipment.id];
        part.classList.toggle(
          "reserved",
          state.permits.some((permit) => permit.device === equipment.id),
        );
        part.classList.toggle(
          "tripped",
          state.trips.some((trip) => trip.device === equipment.id),
        );
        part.classList.toggle("out-of-service", state.sensorsOutOfService.includes(equipment.id));
      }
    }
    minimap.showMarks(symbolItems.filter((item) => item.element.matches(".tripped, .tagged")));
  }

  /** A preview is a halo behind the wires, so that the wires themselves always have their current color. */
  function showSelection({ equipment: selected, reasons, colorChanges }) {
    const path = reasons.flatMap((reason) => reason.path);
    const unknownIds = reasons.flatMap((reason) => reason.unknownDevices.map((unknown) => unknown.device));
    const isSelected = ({ equipment }) => equipment.kind === selected?.kind && equipment.id === selected.id;
    const isOnPath = ({ equipment }) =>
      path.some((step) => step.id === equipment.id && step.type === getElementType(equipment));
    for (const item of items) {
      item.element.classList.toggle("selected", isSelected(item));
      item.element.classList.toggle("on-path", isOnPath(item));
      item.element.classList.toggle("unknown-cause", isPoint(item.equipment) && unknownIds.includes(item.equipment.id));
    }
    const firstOnPath =
      !hasRevealedItem &&
      selected?.station !== geometry.station &&
      path.map(({ id }) => symbolItems.find((item) => item.equipment.id === id)).find(Boolean);
    if (firstOnPath && element.isConnected) {
      revealItem(firstOnPath);
    }
    const pathWires = findPathWires(
      geometry.wires,
      symbolItems.filter((item) => isOnPath(item) || isSelected(item)),
    );
    const newColors = new Map(colorChanges.map((change) => [change.section, change.after]));
    for (const [index, halo] of halos.entries()) {
      halo.classList.toggle("on-path", pathWires.has(geometry.wires[index]));
      setColor(halo, newColors.get(halo.dataset.section));
    }
  }

  /** Pans to the equipment with `id` and returns it. Among equal ids, that of the element `type` comes first, then a point. */
  function revealEquipment(id, type) {
    const matches = items.filter(({ equipment }) => equipment.id === id);
    const item =
      matches.findLast(({ equipment }) => (type ? getElementType(equipment) === type : isPoint(equipment))) ??
      matches.at(-1);
    if (!item) {
      return null;
    }
    revealItem(item);
    return item.equipment;
  }

  return { element, minimap: minimap.element, showState, showSelection, revealEquipment, ...viewport };
}
