// Zooms an SVG element with the wheel, and pans it by dragging.

const MIN_VIEW_WIDTH = 300;
const MIN_FITTED_WIDTH = 1100;
const MARGIN = 16;
const DRAG_THRESHOLD_PIXELS = 4;

/**
 * Returns the zoom controls of `svg`. It opens on `initialArea`, or on its top left part if the whole would have fewer
 * than `minInitialScale` pixels for a unit. `onChange` gets the visible area.
 */
export function attachViewport(svg, initialArea, minInitialScale = 0, onChange = () => {}) {
  let view;
  /** The size of `svg` in pixels, for which `view` has no margins. It is null until `svg` is displayed. */
  let size = null;
  let dragStart = null;

  /** Extends the area to the aspect ratio of `svg`. */
  function setView(x, y, minWidth, minHeight) {
    const aspectRatio = size ? size.width / size.height : minWidth / minHeight;
    const width = Math.max(minWidth, minHeight * aspectRatio);
    const height = width / aspectRatio;
    view = { x: x + (minWidth - width) / 2, y: y + (minHeight - height) / 2, width, height };
    svg.setAttribute("viewBox", `${view.x} ${view.y} ${width} ${height}`);
    onChange(view);
  }

  /** A resize keeps the scale and the top left corner, so that a new notice moves no symbol under the pointer. */
  function updateSize() {
    const { width, height } = svg.getBoundingClientRect();
    if (width === 0 || height === 0) {
      return;
    }
    const scale = size ? size.width / view.width : minInitialScale;
    const isFitted = !size && Math.min(width / view.width, height / view.height) >= scale;
    const { x, y } = size ? view : { x: Math.min(-MARGIN, (initialArea.width - width / scale) / 2), y: -MARGIN };
    size = { width, height };
    if (isFitted) {
      fitArea(initialArea);
    } else {
      setView(x, y, width / scale, height / scale);
    }
  }

  function centerOn(x, y) {
    const getStart = (center, length, extent) =>
      length > extent + 2 * MARGIN
        ? (extent - length) / 2
        : Math.max(-MARGIN, Math.min(center - length / 2, extent + MARGIN - length));
    setView(
      getStart(x, view.width, initialArea.width),
      getStart(y, view.height, initialArea.height),
      view.width,
      view.height,
    );
  }

  /** Pans to the point unless it is at least `margin` inside the view. */
  function revealPoint(x, y, margin = 0) {
    updateSize();
    if (Math.min(x - view.x, view.x + view.width - x, y - view.y, view.y + view.height - y) < margin) {
      centerOn(x, y);
    }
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
  new ResizeObserver(updateSize).observe(svg);
  return { fitArea, zoomBy, centerOn, revealPoint };
}
