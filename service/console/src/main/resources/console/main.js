// Sign-in, the page frame, and navigation.

import { addSignOutListener, getToken, getUser, signIn } from "./api.js";
import { createElement, setChildren } from "./dom.js";
import { createHeader } from "./header.js";
import { PAGES } from "./pages.js";
import { loadStationNames } from "./station-names.js";
import { subscribeToEvents, unsubscribeFromEvents } from "./stream.js";

let page = null;

function showSignIn(message) {
  const input = createElement("input", {
    type: "password",
    name: "token",
    required: true,
    autocomplete: "off",
    pattern: "\\s*[!-~]+\\s*",
  });
  const form = createElement(
    "form",
    { class: "sign-in" },
    createElement("h1", {}, "Switching interlock"),
    createElement("label", {}, createElement("span", {}, "Access token, or a JWT from your identity provider"), input),
    createElement("p", { class: "error-text", role: "alert" }, message),
    createElement("button", { class: "primary" }, "Sign in"),
  );
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    startSession(input.value.trim());
  });
  setChildren(document.body, form);
  input.focus();
}

async function startSession(token) {
  try {
    await signIn(token);
    await loadStationNames();
    showConsole(getUser());
  } catch (error) {
    showSignIn(error.message);
  }
}

function showConsole(user) {
  const header = createHeader(user);
  const main = createElement("main");
  const banner = createElement(
    "div",
    { class: "stale-banner", role: "alert" },
    "No current data. Colors and positions are unknown. Trying the other replicas…",
  );
  setChildren(document.body, header.element, banner, main);

  function showPage() {
    const [name, query] = location.hash.slice(1).split("?");
    const pageName = PAGES.has(name) ? name : "grid";
    page?.onClose?.();
    page = PAGES.get(pageName).create({ user, parameters: new URLSearchParams(query) });
    header.selectPage(pageName);
    setChildren(main, page.element);
    const onEvent = (type, data) => {
      page.onEvent(type, data);
      if (type === "heartbeat") {
        header.showHeartbeat(data);
      }
    };
    subscribeToEvents(page.query, onEvent, (freshness) => {
      main.inert = freshness === "stale" && !page.worksWithoutQuorum;
      if (document.body.dataset.freshness !== freshness) {
        document.body.dataset.freshness = freshness;
        if (freshness === "stale") {
          header.showHeartbeat(null);
        }
      }
    });
  }
  window.onhashchange = showPage;
  showPage();
}

/** The second click of a double click could hit another button that has appeared at the same position. */
function suppressRepeatedClick(event) {
  if (event.detail > 1 && event.target.closest("button:not(.repeatable)")) {
    event.preventDefault();
    event.stopPropagation();
  }
}

document.addEventListener("click", suppressRepeatedClick, { capture: true });

addSignOutListener((message) => {
  window.onhashchange = null;
  unsubscribeFromEvents();
  page?.onClose?.();
  page = null;
  delete document.body.dataset.freshness;
  showSignIn(message);
});

if (getToken()) {
  startSession(getToken());
} else {
  showSignIn("");
}
