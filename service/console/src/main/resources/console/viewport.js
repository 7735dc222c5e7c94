// Zooms an SVG element with the wheel, and pans it by dragging.

const MIN_VIEW_WIDTH = 300;
const MIN_FITTED_WIDTH = 1100;
const MARGIN = 16;
const DRAG_THRESHOLD_PIXELS = 4;

/** Returns the zoom controls of `svg`. */
export function attachViewport(svg, initialArea) {
  let view;
  let dragStart = null;

  function setView(x, y, viewWidth, viewHeight) {
    view = { x, y, width: viewWidth, height: viewHeight };
    svg.setAttribute("viewBox", `${x} ${y} ${viewWidth} ${viewHeight}`);
  }

  function fitArea({ x = 0, y = 0, width, height }) {
    const fittedWidth = Math.max(width + 2 * MARGIN, MIN_FITTED_WIDTH);
    setView(x + (width - fittedWidth) / 2, y - MARGIN, fittedWidth, height + 2 * MARGIN);
  }

  function zoomBy(factor, center = { x: view.x + view.width / 2, y: view.y + view.height / 2 }) {
    const scale = Math.max(1 / factor, MIN_VIEW_WIDTH / view.width);
    setView(
      center.x + (view.x - center.x) * scale,
      center.y + (view.y - center.y) * scale,
      view.width * scale,
      view.height * scale,
    );
  }

  svg.addEventListener("wheel", (event) => {
    event.preventDefault();
    const pointer = new DOMPoint(event.clientX, event.clientY).matrixTransform(svg.getScreenCTM().inverse());
    zoomBy(Math.exp(-event.deltaY / 600), pointer);
  });
  svg.addEventListener("pointerdown", (event) => {
    dragStart = { event, view };
  });
  svg.addEventListener("pointermove", (event) => {
    if (!dragStart || event.buttons === 0) {
      dragStart = null;
      return;
    }
    const dx = event.clientX - dragStart.event.clientX;
    const dy = event.clientY - dragStart.event.clientY;
    if (Math.hypot(dx, dy) > DRAG_THRESHOLD_PIXELS) {
      // With the pointer captured, the click that ends the drag selects nothing.
      svg.setPointerCapture(event.pointerId);
      const pixelsPerUnit = svg.getScreenCTM().a;
      setView(dragStart.view.x - dx / pixelsPerUnit, dragStart.view.y - dy / pixelsPerUnit, view.width, view.height);
    }
  });
  fitArea(initialArea);
  return { fitArea, zoomBy };
}
