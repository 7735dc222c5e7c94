// Sign-in, the page frame, and navigation.

import { addSignOutListener, getToken, getUser, reloadUser, signIn } from "./api.js";
import { createElement, setChildren } from "./dom.js";
import { clearElementNames } from "./element-names.js";
import { trackFocus } from "./focus.js";
import { createHeader } from "./header.js";
import { createNoticeList } from "./notices.js";
import { createPageLink } from "./page-parts.js";
import { PAGES } from "./pages.js";
import { diagnoseOutage, STATUS_POLL_INTERVAL_MS } from "./replica-status.js";
import { loadRuleModes } from "./rule-modes.js";
import { countRelease } from "./schedule-view.js";
import { loadStationNames } from "./station-names.js";
import { subscribeToEvents, unsubscribeFromEvents } from "./stream.js";

/** Without a quorum the names cannot be read, and the console must still open to show the cause. */
const STATION_NAMES_TIMEOUT_MS = 2000;

const outageCause = createElement("div");
let page = null;
let isDirectoryOutdated = false;

/** Reads the names, the rule modes and the user's authority, which an applied change can alter. */
async function reloadDirectory() {
  isDirectoryOutdated = false;
  clearElementNames();
  try {
    await Promise.all([loadStationNames(), loadRuleModes(), reloadUser()]);
  } catch {
    isDirectoryOutdated = true;
  }
}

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
    await Promise.race([reloadDirectory(), new Promise((resolve) => setTimeout(resolve, STATION_NAMES_TIMEOUT_MS))]);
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
    "No current data. Colors and positions are unknown. ",
    createPageLink("Last known tags and permits", "last-known"),
    outageCause,
  );
  const notices = createNoticeList(user);
  setChildren(document.body, header.element, banner, main, notices.element);

  function onEvent(type, data) {
    if (type === "notice") {
      if (["switchRelease", "sourceMark"].includes(data.resource.type)) {
        countRelease();
      } else {
        notices.showEvent(data);
      }
      isDirectoryOutdated ||= data.resource.state === "APPLIED";
      return;
    }
    page.onEvent(type, data);
    if (type === "connected") {
      notices.inbox.invalidate();
    } else if (type === "heartbeat") {
      header.showHeartbeat(data);
      notices.inbox.poll();
      if (isDirectoryOutdated) {
        reloadDirectory().then(notices.renderNotices);
      }
    }
  }

  function onFreshness(streamFreshness) {
    // A change of page opens a new stream, which does not end an outage.
    const isStillStale = streamFreshness === "connecting" && document.body.dataset.freshness === "stale";
    const freshness = isStillStale ? "stale" : streamFreshness;
    main.inert = freshness === "stale" && !page.worksWithoutQuorum;
    if (document.body.dataset.freshness !== freshness) {
      document.body.dataset.freshness = freshness;
      if (freshness === "stale") {
        header.showHeartbeat(null);
        page.onStale?.();
      }
    }
  }

  function showPage() {
    const [name, query] = location.hash.slice(1).split("?");
    const pageName = PAGES.has(name) ? name : "grid";
    page?.onClose?.();
    page = PAGES.get(pageName).create({ user, parameters: new URLSearchParams(query) });
    header.selectPage(pageName);
    setChildren(main, page.element);
    subscribeToEvents({ ...page.query, types: `${page.query.types},notice` }, onEvent, onFreshness);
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
trackFocus();

setInterval(async () => {
  outageCause.textContent = document.body.dataset.freshness === "stale" ? await diagnoseOutage() : "";
}, STATUS_POLL_INTERVAL_MS);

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
