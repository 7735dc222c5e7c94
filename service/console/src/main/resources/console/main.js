// Sign-in, the page frame, and navigation. A page is `{element, query, onEvent}`; `query` selects its events.

import { createAdministrationPage } from "./administration-page.js";
import { getToken, signIn, signOut } from "./api.js";
import { createButton, createElement, setChildren } from "./dom.js";
import { createHealthPage } from "./health-page.js";
import { createHistoryPage } from "./history-page.js";
import { createOverridesPage, createPermitsPage, createTagsPage } from "./list-pages.js";
import { createOverviewPage } from "./overview-page.js";
import { createSchedulePage } from "./schedule-page.js";
import { createSearchBox } from "./search-box.js";
import { loadStationNames } from "./station-names.js";
import { createStationPage } from "./station-page.js";
import { subscribeToEvents } from "./stream.js";

const PAGES = new Map([
  ["grid", { title: "Grid", create: createOverviewPage }],
  ["station", { create: createStationPage }],
  ["permits", { title: "Commands", create: createPermitsPage, counter: "inDoubtCount" }],
  ["overrides", { title: "Overrides", create: createOverridesPage, counter: "pendingOverrideCount" }],
  ["tags", { title: "Tags", create: createTagsPage }],
  ["schedule", { title: "Schedule", create: createSchedulePage }],
  ["history", { title: "History", create: createHistoryPage }],
  ["health", { title: "Health", create: createHealthPage }],
  ["administration", { title: "Administration", create: createAdministrationPage }],
]);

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
    const user = await signIn(token);
    await loadStationNames();
    showConsole(user);
  } catch (error) {
    showSignIn(error.message);
  }
}

function createHeader(user) {
  const links = [...PAGES]
    .filter(([, page]) => page.title)
    .map(([name, page]) => ({ name, page, element: createElement("a", { href: `#${name}` }, page.title) }));
  const status = createElement("a", { class: "status", href: "#health" });
  return {
    element: createElement(
      "header",
      {},
      createElement("img", { src: "/console/icon.svg", alt: "Interlock", width: 28 }),
      createElement(
        "nav",
        {},
        links.map((link) => link.element),
      ),
      createSearchBox(),
      status,
      createElement("strong", {}, user.name),
      createButton("Sign out", signOut),
    ),
    selectPage(name) {
      for (const link of links) {
        link.element.classList.toggle("active", link.name === name);
      }
    },
    showHeartbeat(heartbeat) {
      const { id, freshStationCount, stationCount } = heartbeat.replica;
      status.textContent = `${freshStationCount}/${stationCount} stations fresh · ${id} · version ${heartbeat.networkVersion}`;
      status.classList.toggle("warning", freshStationCount < stationCount);
      for (const link of links) {
        link.element.dataset.count = heartbeat[link.page.counter] ?? 0;
      }
    },
  };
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
    const page = PAGES.get(pageName).create({ user, parameters: new URLSearchParams(query) });
    header.selectPage(pageName);
    setChildren(main, page.element);
    const onEvent = (type, data) => {
      page.onEvent(type, data);
      if (type === "heartbeat") {
        header.showHeartbeat(data);
      }
    };
    subscribeToEvents(page.query, onEvent, (freshness) => {
      if (document.body.dataset.freshness !== freshness) {
        document.body.dataset.freshness = freshness;
        main.inert = freshness === "stale";
      }
    });
  }
  addEventListener("hashchange", showPage);
  showPage();
}

if (getToken()) {
  startSession(getToken());
} else {
  showSignIn("");
}
