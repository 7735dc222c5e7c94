// Single-line symbols. Each starts at the origin and extends along +x. The style sheet shows one position of a switch.

import { createSvgElement } from "./dom.js";

const ANGLES = { RIGHT: 0, DOWN: 90, LEFT: 180, UP: 270 };

function formatCircle(x, radius) {
  return `M${x - radius} 0a${radius} ${radius} 0 1 0 ${2 * radius} 0a${radius} ${radius} 0 1 0 ${-2 * radius} 0`;
}

const BLADE = { "if-open": "M3 0L19 -10", "if-closed thick": "M3 0H20", filled: formatCircle(3, 2) };

// `paths` maps class names to outlines. `far` has the color of the second terminal. `center` positions the upright parts.
const SHAPES = {
  BREAKER: {
    center: 12,
    far: "M20 0H24",
    paths: { fixed: "M0 0H4", "if-open": "M4 -8h16v16h-16z", "if-closed filled": "M4 -8h16v16h-16z" },
  },
  DISCONNECTOR: { center: 12, far: "M21 -5V5M21 0H24", paths: { fixed: "M0 0H3", ...BLADE } },
  LOAD_BREAK_SWITCH: {
    center: 12,
    far: `M21 -5V5M21 0H24${formatCircle(16.5, 4.5)}`,
    paths: { fixed: "M0 0H3", ...BLADE },
  },
  EARTHING_SWITCH: {
    center: 22,
    paths: {
      fixed: "M0 0H9M9 -4V4",
      "if-open earth": "M25 0L11 -8",
      "if-closed earth": "M25 0H9",
      earth: "M25 0H29M29 -7V7M33 -4.5V4.5M37 -2V2",
    },
  },
  SENSOR: {
    center: 22,
    letter: "V",
    paths: { thin: `M0 0H15${formatCircle(22, 7)}`, "if-live filled": formatCircle(22, 7) },
  },
  LINE: { center: 28, paths: { fixed: "M0 0H38M29 -7L38 0L29 7" } },
  LOAD: { center: 28, paths: { fixed: "M0 0H25", filled: "M25 -6L37 0L25 6z" } },
  TRANSFORMER: { center: 23, paths: { fixed: `M0 0H7${formatCircle(17, 10)}`, neutral: formatCircle(29, 10) } },
  SOURCE: { center: 26, letter: "~", paths: { fixed: `M0 0H14${formatCircle(26, 12)}` } },
};

function createUprightParts(shape, angle) {
  return createSvgElement(
    "g",
    { transform: `translate(${shape.center} 0) rotate(${-angle})` },
    createSvgElement("rect", { class: "frame", x: -13, y: -13, width: 26, height: 26, rx: 5 }),
    shape.letter && createSvgElement("text", { class: "letter" }, shape.letter),
    createSvgElement(
      "g",
      { class: "if-unknown" },
      createSvgElement("rect", { x: -8, y: -8, width: 16, height: 16, rx: 3 }),
      createSvgElement("text", {}, "?"),
    ),
    createSvgElement("path", { class: "trip-mark", d: "M17 -19l8 14h-16z" }),
    createSvgElement("path", { class: "tag-mark", d: "M-13 -8l-5 -6h-12v12h12z" }),
  );
}

/** Returns the group of `symbol`. Every part that takes a color has the attribute data-section. */
export function createSymbol(symbol) {
  const { equipment, x, y, section } = symbol;
  if (equipment.kind === "JUNCTION") {
    return createSvgElement("circle", { class: "junction", cx: x, cy: y, r: 4.5, "data-section": section });
  }
  const shape = SHAPES[equipment.kind];
  const angle = ANGLES[symbol.direction];
  return createSvgElement(
    "g",
    {
      class: "symbol",
      transform: `translate(${x} ${y}) rotate(${angle})`,
      tabindex: 0,
      role: "button",
      "data-kind": equipment.kind,
      "data-id": equipment.id,
      "data-section": section,
    },
    createSvgElement("title", {}, equipment.name),
    Object.entries(shape.paths).map(([className, outline]) =>
      createSvgElement("path", { class: className, d: outline }),
    ),
    shape.far && createSvgElement("path", { d: shape.far, "data-section": symbol.farSection }),
    createUprightParts(shape, angle),
  );
}
