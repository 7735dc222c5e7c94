// An outline of a whole station with the visible area, which a click moves. It also marks trips and tags out of view.

import { createSvgElement, setChildren } from "./dom.js";

export function createMinimap({ width, height, wires }, onClick) {
  const frame = createSvgElement("rect");
  const marks = createSvgElement("g");
  const element = createSvgElement(
    "svg",
    { class: "minimap", viewBox: `0 0 ${width} ${height}`, "aria-hidden": "true" },
    createSvgElement("path", { d: wires.map(({ x1, y1, x2, y2 }) => `M${x1} ${y1}L${x2} ${y2}`).join("") }),
    marks,
    frame,
  );
  element.addEventListener("click", ({ clientX, clientY }) =>
    onClick(new DOMPoint(clientX, clientY).matrixTransform(element.getScreenCTM().inverse())),
  );
  return {
    element,
    showView(view) {
      for (const [name, value] of Object.entries(view)) {
        frame.setAttribute(name, value);
      }
    },
    showMarks(points) {
      setChildren(
        marks,
        points.map(({ x, y }) => createSvgElement("path", { class: "mark", d: `M${x} ${y}h1` })),
      );
    },
  };
}
