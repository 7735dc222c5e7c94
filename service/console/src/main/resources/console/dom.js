// Builds DOM nodes. Strings always become text nodes, so a name that contains markup stays text.

const NOTIFICATION_DURATION_MS = 10_000;
const COLLAPSED_ITEM_COUNT = 6;
const TIMER_TEXT = /(?<= data-timer="">)[^<]*/g;

const initialMarkups = new WeakMap();

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) {
      element.addEventListener(name.slice(2), value);
    } else if (isPresent(value)) {
      element.setAttribute(name, value === true ? "" : value);
    }
  }
  setChildren(element, children);
  return element;
}

function isPresent(value) {
  return value !== null && value !== undefined && value !== false;
}

/** Replaces the children of `element`. Nested arrays are flattened; null, undefined and false are skipped. */
export function setChildren(element, ...children) {
  element.replaceChildren(...children.flat(Infinity).filter(isPresent));
}

/** Ignores what changes after creation: the text of a timer, an expanded list, a button that is busy. */
function getInitialMarkup(element) {
  if (!initialMarkups.has(element)) {
    initialMarkups.set(element, element.outerHTML.replace(TIMER_TEXT, ""));
  }
  return initialMarkups.get(element);
}

/**
 * Like `setChildren`, but keeps each existing child that equals a new one, so that a periodic update loses neither a
 * click nor the focus. A kept child keeps its listeners: its markup must identify whatever they act on.
 */
export function updateChildren(element, ...children) {
  const oldChildren = new Map([...element.children].map((child) => [getInitialMarkup(child), child]));
  const newChildren = children
    .flat(Infinity)
    .filter(isPresent)
    .map((child) => {
      const kept = oldChildren.get(getInitialMarkup(child));
      oldChildren.delete(getInitialMarkup(child));
      return kept ?? child;
    });
  for (const child of [...element.children].filter((oldChild) => !newChildren.includes(oldChild))) {
    if (child.matches("details[open][class]")) {
      newChildren.find((other) => other.className === child.className)?.setAttribute("open", "");
    }
    child.remove();
  }
  for (const [index, child] of newChildren.entries()) {
    if (element.children[index] !== child) {
      element.insertBefore(child, element.children[index] ?? null);
    }
  }
}

export function createElement(tag, attributes = {}, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes = {}, ...children) {
  return populateElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/** Returns a button that ignores clicks while `action` runs, and reports its failure. `disabled` would drop the focus. */
export function createButton(label, action, className = "") {
  const button = createElement("button", { type: "button", class: className }, label);
  button.addEventListener("click", async () => {
    if (button.ariaDisabled) {
      return;
    }
    button.ariaDisabled = "true";
    try {
      await action();
    } catch (error) {
      showError(error);
    } finally {
      button.ariaDisabled = null;
    }
  });
  return button;
}

/** Returns a list of nodes or strings. Those after the first `collapsedCount` are shown on request. */
export function createLongList(items, collapsedCount = COLLAPSED_ITEM_COUNT) {
  const createItems = (start, end) =>
    createElement(
      "ul",
      {},
      items.slice(start, end).map((item) => createElement("li", {}, item)),
    );
  return createElement(
    "div",
    { class: "long-list" },
    createItems(0, collapsedCount),
    items.length > collapsedCount &&
      createElement(
        "details",
        {},
        createElement("summary", {}, `${items.length - collapsedCount} more`),
        createItems(collapsedCount),
      ),
  );
}

export function showNotification(text, className = "") {
  document.querySelector(".notification")?.remove();
  const element = createElement("div", { class: `notification ${className}`, role: "alert" }, text);
  element.addEventListener("click", () => element.remove());
  document.body.append(element);
  setTimeout(() => element.remove(), NOTIFICATION_DURATION_MS);
}

export function showError(error) {
  showNotification(error.message, "error");
}

/** Returns "in doubt" for "IN_DOUBT". */
export function formatConstant(constant) {
  return constant.toLowerCase().replaceAll("_", " ");
}

export function formatTime(wallTimeMs) {
  return new Date(wallTimeMs).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "medium", hourCycle: "h23" });
}

export function formatDuration(durationMs) {
  const seconds = Math.max(0, Math.floor(durationMs / 1000));
  if (seconds < 120) {
    return `${seconds} s`;
  }
  return seconds < 7200 ? `${Math.floor(seconds / 60)} min` : `${Math.floor(seconds / 3600)} h`;
}

export function createBadge(constant) {
  return createElement("span", { class: "badge", "data-value": constant }, formatConstant(constant));
}

/** `type` distinguishes elements that have the same id. `action` selects the command of a switch. */
export function formatStationUrl(station, selectedId, type, action) {
  const parameters = Object.entries({ id: station, select: selectedId, type, action }).filter(([, value]) => value);
  return `#station?${new URLSearchParams(parameters)}`;
}

export function createStationLink(label, station, selectedId, type, action) {
  return createElement("a", { href: formatStationUrl(station, selectedId, type, action) }, label);
}

/** Returns buttons that create the current page again with the parameter `tab`, and the name that it selects now. */
export function createTabs(names, parameters) {
  const selectedName = names.find((name) => name === parameters.get("tab")) ?? names[0];
  const selectTab = (name) => {
    parameters.set("tab", name);
    location.hash = formatPageUrl(parameters);
  };
  const buttons = names.map((name) => createButton(name, () => selectTab(name), name === selectedName ? "active" : ""));
  return { selectedName, element: createElement("div", { class: "actions tabs" }, buttons) };
}

function formatPageUrl(parameters) {
  return `${location.hash.split("?")[0] || "#"}?${new URLSearchParams(parameters)}`;
}

/** Writes `parameters` to the URL of the current page without creating it again, so that a reload restores them. */
export function setPageParameters(parameters) {
  history.replaceState(null, "", formatPageUrl(parameters));
}
